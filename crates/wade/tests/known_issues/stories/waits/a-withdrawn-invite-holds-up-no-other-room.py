"""Bob invites Carol to three rooms, and his server then hangs. Alice, on a Synapse, withdraws the invites, and writes to Carol in
a room that has nothing to do with Bob. Carol must read that without waiting for Bob's server.

CONTROL=1: Bob's server runs."""

import asyncio
import signal
import time

from _mesh import CONTROL, Mesh, act, join, learns
from case import expect, run
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away, third = await asyncio.gather(mesh.synapse("home"), mesh.wade("away"), mesh.wade("w2"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    direct, *rooms = [await alice.create_room("private_chat") for _ in range(4)]
    await alice.invite(direct, carol.id)
    await join(carol, direct, home)
    for room in rooms:
        await alice.invite(room, bob.id)
        await join(bob, room, home)
        await bob.invite(room, carol.id)
        await learns(alice, room, carol, "invite")
    if not CONTROL:
        away.process.send_signal(signal.SIGSTOP)
    for room in rooms:
        await act(alice, room, "kick", carol)
    for text in ("Sorry", "That was a mistake", "Are you there?"):
        said, began = await alice.say(direct, text), time.monotonic()
        is_read = await until(lambda: carol.sees(direct, said), 22)
        took = time.monotonic() - began
        expect(took < 6, f"a message in an unrelated room {'took' if is_read else 'had not come after'} {took:.0f} s")


run(story)
