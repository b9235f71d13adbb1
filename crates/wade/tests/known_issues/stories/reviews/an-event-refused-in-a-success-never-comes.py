"""Ruling 14: a quota that is full never waits for itself.

A plain member has filled its quota with events whose parents nobody has. After a minute we refuse its events one by one, in transactions
that succeed. Among them is a sound change of the topic, which it names as its head and whose ancestors it serves.
"""

import asyncio

from case import expect, run
from events import MEMBER, MESSAGE, escape, event_id, invented_ids, noise, now
from world import until


async def story(world):
    home, peer = await world.server(), world.peer("plain.good.test")
    alice = await home.user("alice")
    room = await alice.create_room("public_chat", room_version="11", power_level_content_override={"state_default": 0, "events": {}})
    bob = await peer.join(home, room)

    def orphans(count, size):
        return [peer.event(room, MESSAGE, {"body": noise(8) + "x" * size}, invented_ids(1), bob.auth) for _ in range(count)]

    for count, size in ((10, 60_000), (1, 0)):
        while (await peer.push(home, orphans(count, size))).status == 200:
            pass
    refused = orphans(1, 60_000)
    while (await peer.push(home, refused)).status == 429:
        await asyncio.sleep(3)

    for n in range(200):
        bob.message(f"missed {n}")
    topic = peer.keep(peer.event(room, "m.room.topic", {"topic": "new"}, [bob.last], bob.auth, "", bob.depth + 1))
    peer.routes["/make_join/"] = lambda *_: {"room_version": "11", "event": {
        "type": MEMBER, "room_id": room, "sender": alice.id, "state_key": alice.id, "content": {"membership": "join"},
        "depth": 999, "prev_events": [event_id(topic)], "auth_events": bob.basis, "origin_server_ts": now()}}
    await peer.push(home, [topic, *orphans(20, 60_000)])

    async def has_topic():
        return (await alice.call("GET", f"/rooms/{escape(room)}/state/m.room.topic/")).status == 200

    expect(await until(has_topic, 100, 2), "the change was refused in a transaction that succeeded, and repair does not bring it")


run(story)
