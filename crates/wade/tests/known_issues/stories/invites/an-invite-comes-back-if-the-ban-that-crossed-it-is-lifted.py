"""Alice's and Bob's servers are cut off from each other for a moment. Bob bans Carol, whose server is not in the room, while
Alice invites her. The ban reaches Alice's server, and Bob lifts it before his server has the invite. The room resolves to the
invite on both servers, so Carol's sync must have it. CONTROL=1: no ban."""

import asyncio

from _proxied import CONTROL, Net, act, join, learns, section
from case import expect, run
from world import need, until


async def story(world):
    net = Net(world)
    one, two, three = await net.start(3, "limits.rate_limits = false")
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("private_chat", power_level_content_override={"users": {bob.id: 50}})
    await alice.invite(room, bob.id)
    await join(bob, room, one)
    await asyncio.sleep(2)
    heal = net.cut(one, two)
    if not CONTROL:
        await act(bob, room, "ban", carol)
    await alice.invite(room, carol.id)
    need(await section(carol, room) == "invite", "Carol got no invite")
    heal()
    heal = net.rule(lambda a, b, at: "down" if (a, b) == (one, two) or (a, b) == (two, one) and "/send/" not in at else None)
    if not CONTROL:
        await learns(alice, room, carol, "ban", 40)
        await act(bob, room, "unban", carol)
    await asyncio.sleep(2)
    heal()
    for reader in (alice, bob):
        await learns(reader, room, carol, "invite", 60)

    async def is_invited():
        return await section(carol, room) == "invite"
    expect(await until(is_invited, 40, 1), f"both members have Carol invited, and her sync has the room under {await section(carol, room)}")


run(story)
