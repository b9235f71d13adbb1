"""While their servers are cut off from each other, Alice and Mia both invite Bob, whose server is outside the room, and
Alice then bans him. The cut heals, and the ban wins everywhere. CONTROL=1: Mia does not invite him."""

import asyncio

from _rooms import CONTROL, Friends, act, join, learns, section
from case import expect, run
from world import until


async def story(world):
    friends = Friends(world)
    home, away, third = await asyncio.gather(*map(friends.wade, ("home", "away", "w1")))
    alice, mia, bob = await home.user("alice"), await third.user("mia"), await away.user("bob")
    room = await alice.create_room("private_chat", invite=[mia.id])
    await join(mia, room, home)
    await asyncio.sleep(2)
    friends.cut(home, third)
    await alice.invite(room, bob.id)
    if not CONTROL:
        await mia.invite(room, bob.id)
    await act(alice, room, "ban", bob)
    friends.heal()
    await learns(mia, room, bob, "ban", 30)

    async def is_gone():
        return await section(bob, room) != "invite"

    expect(await until(is_gone, 15, 1), "Bob is banned, and his sync still has the invite")


run(story, 70)
