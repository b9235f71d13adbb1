"""Behind a lost event, what a user said before their ban looks like what they backdated after it (P2).

Mallory's next message is lost. Her server delivers the one before it while Alice's state is partial,
with a backdated twin, and the resident holds both. Only the lost message tells them apart.
"""

import asyncio

from _backdating import RoomWithAPast
from _plain import hold
from case import expect, run
from events import MESSAGE, event_id
from world import succeeded, until


async def story(world):
    room, is_ready = await RoomWithAPast.open(world), asyncio.Event()
    said, lost = room.say(room.mallory, "True"), room.say(room.mallory, "Lost")
    del room.host.events[event_id(lost)]
    room.ban_mallory()
    room.chatter()
    hold(room.host, ["/state"], is_ready)
    await room.alice_joins()
    twin = room.backdate(room.mallory, MESSAGE, {"body": "Backdated"}, room.fork)
    room.host.events[event_id(twin)] = twin
    room.history.insert(room.history.index(said), twin)
    succeeded(await room.mallory.push(room.home, [said, twin]), "the push")
    is_ready.set()
    await room.until_full()
    await room.is_in_history(said)

    expect(await until(lambda: room.is_in_history(room.fork), 15, 1), "the lost event hides a member's older message")
    expect(not await room.is_in_history(twin), "the lost event lets the backdated message in")
    expect(not await room.is_in_history(said), "a message is shown that nothing tells from a backdated one")

    room.host.events[event_id(lost)] = lost

    expect(await until(lambda: room.is_in_history(said), 15, 1), "the banned user's true message stays hidden")
    expect(not await room.is_in_history(twin), "the backdated message is shown with the true one")


run(story)
