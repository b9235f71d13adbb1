"""The resident takes Bob's join, and his server crashes before it has the answer. Alice kicks him. His server starts and, unasked,
signs a new join on top of the kick. CONTROL=1: the crash comes after the answer."""

import asyncio

from _proxied import ANSWER_LOST, CONTROL, Net, act, has, learns
from case import expect, run


async def story(world):
    net = Net(world)
    home, away = await net.start(2)
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("public_chat")
    mend = net.rule(lambda a, b, asked: ANSWER_LOST if "/send_join/" in asked and not CONTROL else None)
    await bob.try_join(room, home.name)
    away.kill()
    mend()
    await learns(alice, room, bob, "join")
    await act(alice, room, "kick", bob)
    await asyncio.sleep(3)
    await away.start()
    expect(not await has(alice, room, bob, "join", 15), "he asked to join once and was then kicked, yet he is joined again")


run(story)
