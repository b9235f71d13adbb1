"""Bob answers for a help room, and reads each thread by its own receipt, as Element does. Beyond a thousand
threads his oldest receipts are deleted. A new client lacks them, and after a restart those mentions are unread again.
"""

from _chat import CONTROL, one_server, read, restart, room_of, send, sync, text, unread
from case import expect, run

THREADS = 990 if CONTROL else 1020


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    for n in range(THREADS):
        root = await send(alice, room, text(f"question {n}"))
        await read(bob, room, await send(alice, room, text("any idea?", mentions=bob, thread=root)), root)
    await read(bob, room, await send(alice, room, text("that is all")), "main")
    await restart(server)
    ephemeral = (await sync(bob))["rooms"]["join"][room]["ephemeral"]["events"]
    kept = sum(len(it["content"]) for it in ephemeral if it["type"] == "m.receipt") - 1
    _, highlights = await unread(bob, room)
    expect((kept, highlights) == (THREADS, 0), f"{kept} of {THREADS} receipts are left, and {highlights} read mentions count again")


run(story)
