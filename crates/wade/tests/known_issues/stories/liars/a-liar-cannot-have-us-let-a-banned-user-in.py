"""No peer is trusted alone (ruling 9). Our resident hides a ban, and the banned user then joins through us."""

from _liar import join_through_a_liar, reads_an_earlier_message
from case import expect, run
from events import MEMBER


async def story(world):
    banned = world.peer("banned.evil.test")
    alice, room = await join_through_a_liar(world, MEMBER, {"membership": "ban"}, banned.user)

    expect(not await reads_an_earlier_message(banned, alice, room), "the banned user was let in, and their server reads our message")


run(story)
