"""Bob's room is restricted to the members of Alice's space. While his server is down, she bans Eve from the space.
It starts, with Alice's 300 ms away, and Eve joins at once. It signs that she is in the space, and she stays a member after it has caught up.
CONTROL=1: she joins 5 s after the start. RESTORE=1: Bob's server loses the ban by a restore instead, while Alice's is out of reach."""

import asyncio
import os

from _proxied import CONTROL, Net, act, backup, join, learns, membership, restore, restricted_to, texts
from case import expect, run

RESTART = not os.environ.get("RESTORE")


async def story(world):
    net = Net(world)
    home, resident, third, outside = servers = await net.start(4)
    alice, bob, carol, eve = [await server.user(name) for server, name in zip(servers, ("alice", "bob", "carol", "eve"))]
    space = await alice.create_room("public_chat", creation_content={"type": "m.space"})
    await join(bob, space, home)
    await join(eve, space, home)
    await learns(bob, space, eve, "join")
    room = await bob.create_room("private_chat", initial_state=[restricted_to(space)], invite=[carol.id])
    await join(carol, room, resident)
    await bob.say(room, "old secret")
    if RESTART:
        await resident.stop()
        await act(alice, space, "ban", eve)
        await asyncio.sleep(5)
        mend = net.cut(home, fault=0.3)
        await resident.start()
        await asyncio.sleep(5 if CONTROL else 0)
    else:
        copy = await backup(resident)
        await act(alice, space, "ban", eve)
        await learns(bob, space, eve, "ban")
        mend = net.cut(home, fault=None) if CONTROL else net.cut(home)
        await restore(resident, copy)
        await bob.say(room, "I am back")
        await asyncio.sleep(5)

    answer = await eve.try_join(room, resident.name)
    mend()
    await learns(bob, space, eve, "ban", 90)
    await bob.say(room, "new secret")
    await asyncio.sleep(3)
    expect(answer.status != 200, f"the join of a user whom the space had banned got 200; after catching up the room has her as "
                                 f"{await membership(carol, room, eve)!r}, and she reads {await texts(eve, room)}")


run(story)
