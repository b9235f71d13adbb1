"""Unread counts cover a room's last 10,000 events. Bob has read five busy rooms by receipts for the main timeline,
as Element sends them, and has 300 unread messages in each of some small rooms. After a restart some of those count 200.
"""

from _chat import CONTROL, in_parallel, one_server, read, restart, room_of, send, sync, text
from case import expect, run
from world import need

BUSY_ROOMS, BUSY, SMALL_ROOMS, UNREAD = 5, 1000 if CONTROL else 10_000, 3, 300


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    rooms = sorted([await room_of(alice, bob) for _ in range(BUSY_ROOMS + SMALL_ROOMS)])
    busy, small = rooms[:BUSY_ROOMS], rooms[BUSY_ROOMS:]

    async def counts():
        joined = (await sync(bob))["rooms"]["join"]
        return [joined[room]["unread_notifications"]["notification_count"] for room in small]

    for room in busy:
        await in_parallel(BUSY, lambda n: send(alice, room, text(f"chat {n}")))
        await read(bob, room, await send(alice, room, text("good night")), "main")
        await sync(bob)
    for room in small:
        await in_parallel(UNREAD, lambda n: send(alice, room, text(f"news {n}")))
    need(await counts() == [UNREAD] * SMALL_ROOMS, "the counts were wrong before the restart")
    await restart(server)
    first, second = await counts(), await counts()
    expect(second == [UNREAD] * SMALL_ROOMS, f"rooms with {UNREAD} unread messages count {first}, and {second} at the next sync")


run(story)
