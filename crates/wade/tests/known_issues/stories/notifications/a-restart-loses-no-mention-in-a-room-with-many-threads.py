"""Bob has read 260 threads, each by its own receipt, as Element does. He is then mentioned in a new thread, and
reads only the main timeline. After a restart the mention no longer counts. In a second room, read replies count again.
"""

from _chat import CONTROL, one_server, read, restart, room_of, send, text, unread
from case import expect, run
from world import need

THREADS = 200 if CONTROL else 260


async def room_with_read_threads(alice, bob):
    room = await room_of(alice, bob)
    for n in range(THREADS):
        root = await send(alice, room, text(f"question {n}"))
        await read(bob, room, root, "main")
        await read(bob, room, await send(alice, room, text(f"answer {n}", thread=root)), root)
        await unread(bob, room)
    return room


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    first, second = await room_with_read_threads(alice, bob), await room_with_read_threads(alice, bob)
    root = await send(alice, first, text("the pump is leaking"))
    await send(alice, first, text("can you come?", mentions=bob, thread=root))
    await read(bob, first, await send(alice, first, text("lunch is ready")), "main")
    before = [await unread(bob, room) for room in (first, second)]
    need(before == [(1, 1), (0, 0)], f"the counts were {before} before the restart")
    await restart(server)
    after = [await unread(bob, room) for room in (first, second)]
    expect(after == before, f"a restart turned two rooms' notifications and highlights from {before} into {after}")


run(story)
