"""What a user said before their ban stays in the history, if it reaches us.

Mallory's next message is lost. Her server delivers the one before it while Alice's state is partial.
"""

import asyncio

from _backdating import RoomWithAPast
from _plain import hold
from case import expect, run
from events import event_id
from world import succeeded, until


async def story(world):
    room, is_ready = await RoomWithAPast.open(world), asyncio.Event()
    said, lost = room.say(room.mallory, "True"), room.say(room.mallory, "Lost")
    del room.host.events[event_id(lost)]
    room.ban_mallory()
    room.chatter()
    hold(room.host, ["/state"], is_ready)
    await room.alice_joins()
    succeeded(await room.mallory.push(room.home, [said]), "the push")
    is_ready.set()
    await room.until_full()
    await room.is_in_history(said)

    expect(await until(lambda: room.is_in_history(said), 15, 1), "the banned user's true message is hidden")


run(story)
