"""Alice invites Carol, who was in the room once, and her server crashes before Bob's has heard of that.
Carol turns the invite down and gets 200. Bob's server says 403, which is taken as final, so the room has her invited for good.
CONTROL=1: Carol was never in the room, so her server asks only Alice's, and tries again later."""

import os

from _mesh import CONTROL, Mesh, act, join, learns, membership
from case import expect, run
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away, third = [await mesh.wade(domain) for domain in ("home", "away", "w2")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("public_chat")
    await join(bob, room, home)
    if not CONTROL:
        await join(carol, room, home)
        await act(carol, room, "leave")
        for member in (alice, bob):
            await learns(member, room, carol, "leave")

    mesh.cut(home, away)
    await alice.invite(room, carol.id)
    home.kill()
    await act(carol, room, "leave")
    mesh.heal()
    await home.start()

    async def has_heard():
        return await membership(alice, room, carol) == "leave"

    expect(await until(has_heard, int(os.environ.get("PATIENCE", 60)), 1), "the room still has Carol invited")


run(story, 900)
