"""A server that is not in the room does not keep our state partial.

Mallory was banned before Alice joined. While the state is partial she pushes a backdated message, of which the resident knows nothing.
"""

import asyncio

from _backdating import RoomWithAPast
from _plain import hold, is_full
from case import expect, run
from events import MESSAGE
from world import succeeded, until


async def story(world):
    room, is_ready = await RoomWithAPast.open(world), asyncio.Event()
    room.ban_mallory()
    room.chatter()
    hold(room.host, ["/state"], is_ready)
    await room.alice_joins()
    succeeded(await room.mallory.push(room.home, [room.backdate(room.mallory, MESSAGE, {"body": "Spam"}, room.fork)]), "the push")
    await asyncio.sleep(2)
    is_ready.set()

    is_prompt = await until(lambda: is_full(room.alice, room.id), 30)
    await room.until_full()
    expect(is_prompt, "full state waited for the backdated event")


run(story)
