"""Alice schedules numbered messages one after another, and in each of ten rooms two topics: first "open"
and a second later "closed". The server is down while they come due. It then sends them in any order, so "open" can stay.
"""

import asyncio
import time

from _chat import CONTROL, one_server, room_of, send, set_state, text
from case import expect, run
from events import escape
from world import need, until

MESSAGES, ROOMS = 10, 10


async def story(world):
    server = await one_server(world, top="")
    alice = await server.user("alice")
    rooms = [await room_of(alice) for _ in range(ROOMS)]
    for n in range(MESSAGES):
        await send(alice, rooms[0], text(str(n)), query=f"?org.matrix.msc4140.delay={4000 + 200 * n}")
    for room in rooms:
        for topic, delay in (("open", 4000), ("closed", 5000)):
            await set_state(alice, room, "m.room.topic", {"topic": topic}, query=f"?org.matrix.msc4140.delay={delay}")
    all_due = time.monotonic() + 6.5
    if not CONTROL:
        await server.stop()
    await asyncio.sleep(all_due - time.monotonic())
    if not CONTROL:
        await server.start()

    async def are_sent():
        return sum([sum(it["type"] in ("m.room.message", "m.room.topic") for it in await alice.timeline(room))
                    for room in rooms]) == MESSAGES + 2 * ROOMS

    need(await until(are_sent, 30), "some were never sent")
    order = [int(it["content"]["body"]) for it in (await alice.timeline(rooms[0]))[::-1] if it["type"] == "m.room.message"]
    topics = [(await alice.must("GET", f"/rooms/{escape(room)}/state/m.room.topic/"))["topic"] for room in rooms]
    expect(order == sorted(order) and "open" not in topics,
           f"the messages went out as {order}, and {topics.count('open')} of {ROOMS} rooms keep the earlier topic")


run(story)
