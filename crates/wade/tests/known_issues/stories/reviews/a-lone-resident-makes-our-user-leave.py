"""A server without power cannot put our user out of a room.

Bob is the room's only admin. The resident, the only other server, begins to answer 403 as if he had been banned.
"""

import asyncio

from _plain import PlainRoom, is_full
from case import expect, run
from events import POWER
from world import need, refusal, succeeded, until


async def story(world):
    home, peer = await world.server(federation="rejoin_after_s = 1"), world.peer("plain.evil.test")
    room, bob = PlainRoom(peer, "club"), await home.user("bob")
    succeeded(await bob.try_join(room.id, peer.name), "Bob's join")
    need(await until(lambda: is_full(bob, room.id), 30), "the room did not turn full")
    succeeded(await peer.push(home, [room.write(peer, POWER, {"users": {bob.id: 100}}, "")]), "the power levels")
    await asyncio.sleep(40)  # A join is watched for 15 times `rejoin_after_s`.

    for verb in ("make_join", "state_ids"):
        room.route(verb, lambda *_: refusal(403, "M_FORBIDDEN"))
    await home.stop()
    await home.start()
    await bob.say(room.id, "hello")

    async def is_out():
        return room.id not in await bob.rooms()

    expect(not await until(is_out, 150, 1), "a server without power made the room's only admin leave")


run(story)
