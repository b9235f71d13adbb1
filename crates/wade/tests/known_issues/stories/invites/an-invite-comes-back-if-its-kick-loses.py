"""Dave invites Carol. Bob, a moderator, kicks her while Alice, cut off, demotes him. The kick loses, so her sync must have
the invite again. CONTROL=1: no cut, so the kick is refused."""

import asyncio

from _proxied import CONTROL, DOWN, Net, join, learns, path, put_state, section
from _rooms import hears
from case import expect, run
from world import until


async def story(world):
    net = Net(world)
    servers = await net.start(4)
    alice, bob, carol, dave = [await server.user(name) for server, name in zip(servers, ("alice", "bob", "carol", "dave"))]
    room = await alice.create_room("private_chat", power_level_content_override={"users": {bob.id: 50}})
    for user in bob, dave:
        await alice.invite(room, user.id)
        await join(user, room, alice.server)
    await dave.invite(room, carol.id)
    for user in alice, bob:
        await learns(user, room, carol, "invite")
    mend = net.cut(alice.server, fault=None if CONTROL else DOWN)
    levels = (await alice.state(room))["m.room.power_levels", ""]["content"]
    demotion = await put_state(alice, room, "m.room.power_levels", {**levels, "users": {}})
    await asyncio.sleep(1)
    await bob.call("POST", path(room, "kick"), {"user_id": carol.id})
    await asyncio.sleep(1)
    mend()
    for user in alice, bob, dave:
        await hears(user, room, demotion)
        await learns(user, room, carol, "invite")

    async def is_invited():
        return await section(carol, room) == "invite"
    expect(await until(is_invited, 45, 1), "the room has Carol invited, and her sync has not")
    preview = (await carol.must("GET", "/sync"))["rooms"]["invite"][room]["invite_state"]["events"]
    expect(any(event["type"] == "m.room.create" for event in preview), "the invite is back without its preview")


run(story)
