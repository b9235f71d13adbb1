"""Ada's server allows only Bob's. In her private room Bob invites Carol, of a third server, and she invites Dan, of Bob's.
Ada's must count both, and show Dan's message. CONTROL=1: no list."""

import asyncio

from _access import CONTROL
from _mesh import Mesh, join, learns, membership
from case import expect, run
from world import until

PATIENCE = 30
LIST = 'allowed_servers = ["*.w1.test"]'


async def story(world):
    mesh = Mesh(world)
    friend, third = await mesh.wade("w1"), await mesh.wade("away")
    home = await mesh.wade("home", federation="" if CONTROL else LIST)
    ada, bob, carol, dan = await home.user("ada"), await friend.user("bob"), await third.user("carol"), await friend.user("dan")
    room = await ada.create_room("private_chat", invite=[bob.id])
    await join(bob, room, home)
    await bob.invite(room, carol.id)
    await join(carol, room, friend)
    await carol.invite(room, dan.id)
    await learns(bob, room, dan, "invite")
    await join(dan, room)
    said = await dan.say(room, "hello from an allowed server")
    await bob.say(room, "welcome")

    async def view():
        return await membership(ada, room, carol), await membership(ada, room, dan), await ada.sees(room, said)

    async def agrees():
        return await view() == ("join", "join", True)

    expect(await until(agrees, PATIENCE, 1), "after %d s Ada's server has Carol as %s and Dan as %s, and shows his message: %s" % (PATIENCE, *await view()))


run(story, 900)
