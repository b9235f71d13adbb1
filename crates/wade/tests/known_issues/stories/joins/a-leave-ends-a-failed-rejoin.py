"""Bob has left a room, and joins again. The resident takes the join, but its answer is lost and his server cannot reach it for a
few seconds. His join gives 502, and his leave 200. Once the link is back he must be out. CONTROL=1: it is back before the leave."""

import asyncio

from _proxied import ANSWER_LOST, CONTROL, DOWN, Net, act, has, join, learns, membership, section
from case import expect, run
from world import need


async def story(world):
    net = Net(world)
    one, two = await net.start(2)
    alice, bob = await one.user("alice"), await two.user("bob")
    room = await alice.create_room("public_chat")
    await join(bob, room, one)
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    broken = []

    def breaks(asker, _, at):
        if broken and asker is two:
            return DOWN
        if "/send_join/" in at:
            broken.append(at)
            return ANSWER_LOST
    heal = net.rule(breaks)
    need((await bob.try_join(room, one.name)).status == 502, "the join did not fail")
    await learns(alice, room, bob, "join")
    if CONTROL:
        heal()
    await act(bob, room, "leave")
    await asyncio.sleep(3)
    if not CONTROL:
        heal()
    await alice.say(room, "hello")
    expect(await has(alice, room, bob, "leave", 70),
           f"after a leave that gave 200, Alice has Bob's {await membership(alice, room, bob)}, and his sync has {await section(bob, room)}")


run(story)
