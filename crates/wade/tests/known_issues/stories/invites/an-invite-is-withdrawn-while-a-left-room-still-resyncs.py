"""Bob joins and leaves while his server still waits for the state. Meanwhile Alice invites him and takes that
back, and in a second room turns down his knock. His syncs show the invite and the knock for good.
CONTROL=1: the state has come before Alice acts."""

import asyncio
import os

from _mesh import CONTROL, Proxied, act, learns, put_state, sync
from case import expect, run
from events import escape
from world import succeeded, until


class HeldStates(Proxied):
    async def meddle(self, source, target, request):
        if "/state" in request.path:
            await self.release.wait()


async def story(world):
    mesh = HeldStates(world)
    mesh.release = asyncio.Event()
    home, away = await mesh.wade("home"), await mesh.wade("away")
    alice, bob = await home.user("alice"), await away.user("bob")
    rooms = {kind: await alice.create_room("public_chat", name=kind) for kind in ("invite", "knock")}
    for room in rooms.values():
        succeeded(await bob.try_join(room, home.name), "Bob's join")
        await act(bob, room, "leave")
        await learns(alice, room, bob, "leave")
        await put_state(alice, room, "m.room.join_rules", {"join_rule": "knock"})
    if CONTROL:
        mesh.release.set()
    await asyncio.sleep(2)

    await alice.invite(rooms["invite"], bob.id)
    await bob.must("POST", f"/knock/{escape(rooms['knock'])}?via={escape(home.name)}", {})
    await asyncio.sleep(1)
    for room in rooms.values():
        await act(alice, room, "kick", bob)
    await asyncio.sleep(1)
    mesh.release.set()

    async def still_shown():
        sections = (await sync(bob))["rooms"]
        return [kind for kind, room in rooms.items() if room in sections.get(kind, {})]

    async def are_gone():
        return not await still_shown()

    await until(are_gone, int(os.environ.get("PATIENCE", 60)), 1)
    expect(await are_gone(), f"Bob's sync still has the {await still_shown()} that Alice ended")


run(story, 900)
