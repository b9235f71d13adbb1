"""Alice invites Bob, whose server is outside the room, and leaves. Mia, a moderator of a third server, bans him.
All three run Wade. CONTROL=1: Alice stays."""

import asyncio

from _rooms import CONTROL, Friends, act, join, learns, section
from case import expect, run
from world import until


async def story(world):
    home, away, third = await asyncio.gather(*map(Friends(world).wade, ("home", "away", "w1")))
    alice, mia, bob = await home.user("alice"), await third.user("mia"), await away.user("bob")
    room = await alice.create_room("private_chat", invite=[mia.id], power_level_content_override={"users": {mia.id: 50}})
    await join(mia, room, home)
    await alice.invite(room, bob.id)
    await learns(mia, room, bob, "invite")
    if not CONTROL:
        await act(alice, room, "leave")
        await learns(mia, room, alice, "leave")
    await act(mia, room, "ban", bob)

    async def is_gone():
        return await section(bob, room) != "invite"

    expect(await until(is_gone, 15, 1), "Bob is banned, and his sync still has the invite")


run(story, 60)
