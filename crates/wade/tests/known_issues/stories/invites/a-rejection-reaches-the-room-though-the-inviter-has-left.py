"""Carol invites Bob to Alice's room and leaves it. Bob declines while Alice's server is out of reach for a
moment, and gets 200. Once it is back, the room must stop listing him as invited."""

import asyncio

from _net import CONTROL, Net, at
from case import expect, run
from world import need, succeeded, until


async def story(world):
    net = Net(world, 3)
    one, two, three = await net.start()
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("private_chat")
    await alice.invite(room, carol.id)
    succeeded(await carol.try_join(room, one.name), "Carol's join")
    await carol.state(room)
    await carol.invite(room, bob.id)

    async def has(user, membership):
        return (await alice.state(room)).get(("m.room.member", user.id), {}).get("content", {}).get("membership") == membership

    need(await until(lambda: has(bob, "invite"), 20), "the invite never reached the room")
    if not CONTROL:
        await carol.must("POST", at(room, "/leave"), {})
        need(await until(lambda: has(carol, "leave"), 20), "Carol's leave never reached the room")
    mend = net.cut([one])
    await bob.must("POST", at(room, "/leave"), {})
    await asyncio.sleep(1)
    mend()
    expect(await until(lambda: has(bob, "leave"), 75, 1), "Bob declined with 200, and 75 s after the outage the room still has him invited")


run(story)
