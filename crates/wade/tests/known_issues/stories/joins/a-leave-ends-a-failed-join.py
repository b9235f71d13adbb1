"""Bob has once been in a room. He joins again, the resident's answer is lost, and he gets an error. He gives up and leaves,
which gets 200. Once the link is back, his server makes the join again, and he is in the room.
CONTROL=1: no answer is lost. FIRST=1: he has never been in the room; the leave is then refused, so he cannot stop the join either."""

import asyncio
import os

from _proxied import ANSWER_LOST, CONTROL, Net, act, join, learns, membership, path, section
from case import expect, run


async def story(world):
    net = Net(world)
    home, away = await net.start(2)
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("public_chat")
    if not os.environ.get("FIRST"):
        await join(bob, room, home)
        await act(bob, room, "leave")
        await learns(alice, room, bob, "leave")
    mend = net.rule(lambda a, b, asked: ANSWER_LOST if "/send_join/" in asked and not CONTROL else None)
    joined = await bob.try_join(room, home.name)
    left = await bob.call("POST", path(room, "leave"), {})
    mend()
    await asyncio.sleep(15)
    seen = await membership(alice, room, bob), await section(bob, room)
    expect("join" not in seen, f"the join got {joined.status} and the later leave {left.status}, yet the room and his sync have {seen}")


run(story)
