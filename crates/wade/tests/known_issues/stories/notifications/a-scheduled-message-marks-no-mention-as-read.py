"""Bob schedules a message and goes away. Alice mentions him. When the server sends his message, it takes
that for his having read the room, so the mention no longer counts and `/notifications` calls it read.
"""

from _chat import CONTROL, one_server, room_of, send, text, unread
from case import expect, run
from world import need, until


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    await send(bob, room, text("good morning"), query=f"?org.matrix.msc4140.delay={3_600_000 if CONTROL else 2000}")
    await send(alice, room, text("the meeting is at eight", mentions=bob))
    need(await unread(bob, room) == (1, 1), "the mention did not count")

    async def is_sent():
        return (await alice.timeline(room))[0]["sender"] == bob.id

    need(await until(is_sent, 5) or CONTROL, "the scheduled message was not sent")
    counts = await unread(bob, room)
    expect(counts == (1, 1), f"Bob has read nothing, and his notifications and highlights went from (1, 1) to {counts}")


run(story)
