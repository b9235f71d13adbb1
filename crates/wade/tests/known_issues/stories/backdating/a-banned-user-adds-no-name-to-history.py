"""A banned user adds nothing to the history.

Mallory was banned before Alice joined. She makes up a change of her name from before that.
"""

from _backdating import RoomWithAPast
from case import expect, run
from events import MEMBER
from world import until


async def story(world):
    room = await RoomWithAPast.open(world)
    room.ban_mallory()
    room.chatter()
    await room.alice_joins()
    await room.until_full()

    spam = await room.plant(MEMBER, {"membership": "join", "displayname": "Spam"})

    expect(not await until(lambda: room.is_in_history(spam), 30, 1), "the banned user's backdated name is in the history")


run(story)
