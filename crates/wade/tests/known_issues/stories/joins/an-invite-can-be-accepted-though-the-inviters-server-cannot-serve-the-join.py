"""Bob invites Carol to Alice's private room. Carol accepts without `via`, while Bob's server has partial state or after he has left.

CONTROL=1: Bob's server has full state, and he stays.
"""

import asyncio

from _mesh import CONTROL, Proxied, act, join, learns
from _net import at
from case import expect, run
from world import succeeded


class SlowState(Proxied):
    async def meddle(self, source, target, request):
        if "state" in request.path or "snapshot" in request.path:
            await asyncio.sleep(2)


async def story(world):
    mesh, wrong = SlowState(world), []
    home, away, third = [await mesh.wade(name) for name in ("home", "away", "w2")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    for case in ("is partial", "has left"):
        room = await alice.create_room("private_chat", room_version="11")
        await alice.invite(room, bob.id)
        succeeded(await bob.try_join(room, home.name), "Bob's join")
        if CONTROL or case == "has left":
            await bob.state(room)
        await bob.invite(room, carol.id)
        await learns(alice, room, carol, "invite")
        if case == "has left" and not CONTROL:
            await act(bob, room, "leave")
        answer = await carol.call("POST", at(room, "/join"), {})
        if answer.status != 200:
            wrong.append(f"the inviter {case}: {answer.status} {answer.body.get('error')}")
            await join(carol, room, home)
    expect(not wrong, "; ".join(wrong))


run(story)
