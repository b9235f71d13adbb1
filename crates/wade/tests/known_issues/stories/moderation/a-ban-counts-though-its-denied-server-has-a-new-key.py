"""Carol's server, which ours does not federate with, runs `wade rotate-key`. She then bans our Eve. The witness, Bob's server,
has both keys and the ban. CONTROL=1: the key is not changed."""

import asyncio

from _access import CONTROL, must
from _mesh import Mesh, act, join, learns, membership
from case import expect, run
from world import until

PATIENCE = 30


async def story(world):
    mesh = Mesh(world)
    friend, third = await mesh.wade("w1"), await mesh.wade("away")
    home = await mesh.wade("home", federation='allowed_servers = ["*.w1.test"]')
    ada, eve, bob, carol = await home.user("ada"), await home.user("eve"), await friend.user("bob"), await third.user("carol")
    room = await bob.create_room("private_chat", power_level_content_override={"users": {carol.id: 50}})
    for user in (carol, ada, eve):
        await bob.invite(room, user.id)
        await join(user, room, friend)
    await learns(carol, room, eve, "join")
    await third.stop()
    if not CONTROL:
        await must(third, "rotate-key")
    await third.start()
    await act(carol, room, "ban", eve)
    await learns(bob, room, eve, "ban")
    await bob.say(room, "she is gone")

    async def is_banned():
        return await membership(ada, room, eve) == "ban"

    counts = await until(is_banned, PATIENCE, 1)
    secret = await bob.say(room, "not for Eve")
    reads = await until(lambda: eve.sees(room, secret), 10)
    expect(counts and not reads, f"{PATIENCE} s after her ban Eve is `{await membership(ada, room, eve)}` here, and reads a new message: {reads}")


run(story, 900)
