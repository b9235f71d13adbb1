"""Alice invites Bob, of another server, and Mia, a moderator on Alice's server, bans him. His syncs keep the
invite. CONTROL=1: Alice bans him herself. SYNAPSE=1: Bob's server is a Synapse."""

import asyncio

from _rooms import CONTROL, Friends, act, join, section
from case import expect, run
from world import until


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.wade("home"), friends.tested("away"))
    alice, mia, bob = await home.user("alice"), await home.user("mia"), await away.user("bob")
    room = await alice.create_room("private_chat", invite=[mia.id, bob.id], power_level_content_override={"users": {mia.id: 50}})
    await join(mia, room)
    await act(alice if CONTROL else mia, room, "ban", bob)

    async def is_gone():
        return await section(bob, room) != "invite"

    expect(await until(is_gone, 15, 1), "Bob's sync still has the invite")


run(story)
