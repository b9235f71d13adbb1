"""Bob leaves a private room and is invited back. Carol and Alice speak while the link between Carol's server and his is slow,
and he declines. His sync must not have the invite again. CONTROL=1: no link is slow."""

import asyncio

from _proxied import CONTROL, Net, act, join, learns, section
from case import expect, run


async def story(world):
    net = Net(world)
    one, two, three = await net.start(3)
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    rooms = [await alice.create_room("private_chat") for _ in range(4)]
    for room in rooms:
        for user in carol, bob:
            await alice.invite(room, user.id)
            await join(user, room, one)
    await asyncio.sleep(2)
    mend = net.cut(three, two, fault=None if CONTROL else 2)
    for step in (lambda it: act(bob, it, "leave"), lambda it: alice.invite(it, bob.id), lambda it: carol.say(it, "will he?"),
                 lambda it: alice.say(it, "I hope so"), lambda it: act(bob, it, "leave")):
        for room in rooms:
            await step(room)
        await asyncio.sleep(0.3)
    mend()
    for room in rooms:
        await learns(alice, room, bob, "leave")
    await asyncio.sleep(20)
    shown = [await section(bob, room) for room in rooms]
    expect("invite" not in shown, f"20 s after Bob declined four invites, and the rooms took that, his sync has them under {shown}")


run(story)
