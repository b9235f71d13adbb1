"""No peer is trusted alone (ruling 9). Our resident hides that history is for `joined` members, and a newcomer then joins through us."""

from _liar import join_through_a_liar, reads_an_earlier_message
from case import expect, run


async def story(world):
    newcomer = world.peer("newcomer.evil.test")
    alice, room = await join_through_a_liar(world, "m.room.history_visibility", {"history_visibility": "joined"}, "")

    expect(not await reads_an_earlier_message(newcomer, alice, room), "the newcomer reads our message from before its join")


run(story)
