"""A banned user adds nothing to the history.

Mallory is banned after Alice has joined. She then makes up a message from long before.
"""

from _backdating import RoomWithAPast
from _plain import membership_in
from case import expect, run
from events import MESSAGE
from world import need, succeeded, until


async def story(world):
    room = await RoomWithAPast.open(world)
    room.chatter()
    await room.alice_joins()
    await room.until_full()
    succeeded(await room.host.push(room.home, [room.ban_mallory()]), "the ban")

    async def is_banned():
        return await membership_in(room.alice, room.id, room.mallory.user) == "ban"

    need(await until(is_banned, 60), "the ban does not count")
    spam = await room.plant(MESSAGE, {"body": "Spam"})

    expect(not await until(lambda: room.is_in_history(spam), 30, 1), "the banned user's backdated message is in the history")


run(story)
