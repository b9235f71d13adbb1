"""Eve is invited to a private room and then banned. Bob's server has the ban, but is restored from an older backup while
Alice's is out of reach. It knows that it is behind, yet lets Eve in and gives her the room's history.
CONTROL=1: Alice's server stays in reach. RESTART=1: Bob's server is merely down during the ban, and Eve joins right after its start."""

import asyncio
import os

from _proxied import CONTROL, Net, act, backup, join, learns, path, restore, texts
from case import expect, run

RESTORE = not os.environ.get("RESTART")


async def story(world):
    net = Net(world)
    home, resident, outside = await net.start(3)
    alice, bob, eve = await home.user("alice"), await resident.user("bob"), await outside.user("eve")
    room = await alice.create_room("private_chat", invite=[bob.id])
    await join(bob, room, home)
    await bob.say(room, "the secret")
    await bob.invite(room, eve.id)
    await learns(alice, room, eve, "invite")
    await asyncio.sleep(3)
    if RESTORE:
        copy = await backup(resident)
        await act(alice, room, "ban", eve)
        await learns(bob, room, eve, "ban")
        if not CONTROL:
            net.cut(home)
        await restore(resident, copy)
    else:
        await resident.stop()
        await act(alice, room, "ban", eve)
        await asyncio.sleep(5)
        net.cut(home, fault=0.3)
        await resident.start()
    await asyncio.sleep(5 if CONTROL or RESTORE else 0)

    answer = await eve.try_join(room, resident.name)
    read, state = await asyncio.gather(texts(eve, room), eve.call("GET", path(room, "state"), seconds=5))
    expect(answer.status != 200, f"the banned user's join got 200, her /state got {state.status}, and she read {read}")


run(story)
