"""A user who is banned is told so.

While Bob is joined, a member without power sends his server an invite of a great depth, which the room never gets.
"""

import asyncio

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, escape, event_id, invented_ids
from world import need, succeeded, until


async def story(world):
    home, peer, evil = await world.server(), world.peer("plain.good.test"), world.peer("member.evil.test")
    room, bob = PlainRoom(peer, "club"), await home.user("bob")
    room.add(evil, MEMBER, {"membership": "join"}, evil.user)
    succeeded(await bob.try_join(room.id, peer.name), "Bob's join")
    need(await until(lambda: is_full(bob, room.id), 30), "the room did not turn full")
    since = (await bob.must("GET", "/sync?timeout=0"))["next_batch"]
    invite = evil.event(room.id, MEMBER, {"membership": "invite"}, invented_ids(1), invented_ids(3), bob.id, 2**50)
    offer = {"room_version": "11", "event": invite, "invite_room_state": [room.history[0]]}
    await evil.request(home, "PUT", f"/v2/invite/{escape(room.id)}/{escape(event_id(invite))}", offer)

    succeeded(await peer.push(home, [room.write(peer, MEMBER, {"membership": "ban"}, bob.id)]), "the ban")

    async def is_told():
        return room.id in (await bob.must("GET", f"/sync?timeout=0&since={since}")).get("rooms", {}).get("leave", {})

    expect(await until(is_told, 15, 1), "Bob is shown the member's invite, and not his ban")


run(story)
