"""A private room has over 2,000 events, and a moderator's server is down. Bob joins, and his resident dies. He says something and
leaves. Sam, whose server is up and in the room, must get the message promptly.

CONTROL=1: the resident lives."""

import asyncio
import time

from _mesh import CONTROL, Mesh, act, join, learns, membership
from case import expect, run
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away, third, fourth = await asyncio.gather(*map(mesh.wade, ("home", "away", "w1", "w2")))
    alice, bob, sam, mo = await home.user("alice"), await away.user("bob"), await third.user("sam"), await fourth.user("mo")
    room = await alice.create_room("private_chat", room_version="10", power_level_content_override={"users": {alice.id: 100, mo.id: 50}})

    async def chat():
        for n in range(110):
            await alice.say(room, f"Message {n}")

    await asyncio.gather(*(chat() for _ in range(20)))
    for user in sam, mo:
        await alice.invite(room, user.id)
        await join(user, room, home)
    await learns(sam, room, mo, "join")
    fourth.kill()
    await alice.invite(room, bob.id)
    await join(bob, room, home)
    await learns(sam, room, bob, "join")
    if not CONTROL:
        home.kill()
    said, began = await bob.say(room, "Goodbye"), time.monotonic()
    await act(bob, room, "leave")
    is_heard = await until(lambda: sam.sees(room, said), 60)
    print(f"{time.monotonic() - began:.0f} s")
    expect(is_heard, f"Sam lacks Bob's message, and has Bob as {await membership(sam, room, bob)}")


run(story, 600)
