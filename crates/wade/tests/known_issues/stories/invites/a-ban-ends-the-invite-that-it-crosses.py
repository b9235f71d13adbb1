"""Alice invites Carol, and Bob, a moderator who is cut off, bans her. CONTROL=1: no cut."""

import asyncio

from _proxied import CONTROL, DOWN, Net, act, join, learns, section
from case import expect, run
from world import until


async def story(world):
    net = Net(world)
    one, two, three = await net.start(3)
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("private_chat", power_level_content_override={"users": {bob.id: 50}})
    await alice.invite(room, bob.id)
    await join(bob, room, one)
    mend = net.cut(two, fault=None if CONTROL else DOWN)
    await alice.invite(room, carol.id)
    await asyncio.sleep(2)
    await act(bob, room, "ban", carol)
    mend()
    await learns(alice, room, carol, "ban")

    async def has_ended():
        return await section(carol, room) == "leave"

    expect(await until(has_ended, 60, 1), "a minute after the inviter's server had the ban, Carol's sync still has the invite")


run(story)
