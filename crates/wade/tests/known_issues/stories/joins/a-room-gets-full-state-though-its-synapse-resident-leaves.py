"""Alice, on Synapse, invites Bob and leaves as soon as he has joined. His server's request for the state is two
seconds late, and Synapse then refuses it. The room must get its true state all the same, with an old ban that the join omitted.
CONTROL=1: Alice stays. PATIENCE=660 waits out the promised ten minutes."""

import asyncio
import os

from _mesh import CONTROL, Proxied, act
from case import expect, run
from events import escape
from world import succeeded, until

PATIENCE = int(os.environ.get("PATIENCE", 180))
BANNED = "@eve:elsewhere.test"


class SlowStates(Proxied):
    async def meddle(self, source, target, request):
        if "/state" in request.path:
            await asyncio.sleep(2)


async def story(world):
    mesh = SlowStates(world)
    synapse, home = await mesh.synapse(), await mesh.wade("home", top="rooms.partial_state_wait_s = 5")
    alice, bob = await synapse.user("alice"), await home.user("bob")
    room = await alice.create_room("private_chat", name="handed over")
    await alice.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": BANNED})
    for n in range(int(os.environ.get("MESSAGES", 1))):
        await alice.say(room, f"note {n}")
    await alice.invite(room, bob.id)
    succeeded(await bob.try_join(room, synapse.name), "Bob's join")
    if not CONTROL:
        await act(alice, room, "leave")

    async def is_full():
        return (await bob.call("GET", f"/rooms/{escape(room)}/joined_members")).status == 200

    expect(await until(is_full, PATIENCE, 1), f"both servers are up, and the state is still partial after {PATIENCE} s")
    expect(("m.room.member", BANNED) in await bob.state(room), "the state lacks the ban")


run(story, 900)
