"""Servers with the same events compute the same state (`converge`), and we follow Synapse's verdicts (ruling 2).

A member renames itself in an event that cites made-up power levels, which nobody can verify. Synapse rejects such an event."""
import asyncio
from case import expect, run
from events import *
from world import until
async def story(world):
    home, evil = await world.server(), world.peer("m.evil.test")
    alice = await home.user("alice"); room = await alice.create_room("public_chat", room_version="11")
    m = await evil.join(home, room)
    fake = evil.keep(make_event(Key(evil.name, "ed25519:none"), room, evil.user, POWER, {"users": {evil.user: 100}}, [m.last], m.auth, ""))
    auth = [m.basis[0], event_id(fake), m.last]
    rename = evil.keep(evil.event(room, MEMBER, {"membership": "join", "displayname": "x"}, [m.last], auth + [m.join_rules], evil.user))
    topic = evil.keep(evil.event(room, "m.room.topic", {"topic": "x"}, [m.last], auth, ""))
    await evil.push(home, [rename, topic])
    async def counts(): return (await alice.state(room))[MEMBER, evil.user]["event_id"] == event_id(rename)
    took = await until(counts, 45, 1)
    expect(("m.room.topic", "") not in await alice.state(room), "the made-up levels gave power")
    expect(not took, "an event that cites made-up power levels counts in our state, and our ban of that member would cite it")
run(story)
