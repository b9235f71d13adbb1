"""A state across a gap counts, though it has a dead server's events whose key nobody has (ruling 4).

In two rooms a branch from beside our join comes to light. Its last event is lost, and the state there has a new topic.
It also has the dead server's users, who are ten in one room and over 16,000 in the other.
"""

import types

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, MESSAGE, Key, event_id, invented_ids, make_event
from world import need, succeeded, until


async def story(world):
    home = await world.server()
    alice, key = await home.user("alice"), Key("dead.w5.test:29448")

    async def join_beside_a_branch(name, count):
        hub = world.peer(f"{name}.good.test")
        room = PlainRoom(hub, name)
        succeeded(await alice.try_join(room.id, hub.name), "the join")
        need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
        join = room.state.pop((MEMBER, alice.id))
        for user in (f"@user{number}:{key.server}" for number in range(count)):
            room.write(types.SimpleNamespace(key=key, user=user), MEMBER, {"membership": "join"}, user)
        room.write(hub, "m.room.topic", {"topic": "Soldering"}, "")
        state = list(room.state.values())
        ids = list(map(event_id, state))
        room.route("state", lambda *_: {"pdus": state, "auth_chain": []})
        room.route("state_ids", lambda *_: {"pdu_ids": ids, "auth_chain_ids": []})
        hub.routes["/v1/event/"] = hub._serve_event

        def say(parents, depth, at=None):
            return hub.keep(make_event(hub.key, room.id, hub.user, MESSAGE, {"body": "Hello"}, parents, room.auth(hub.user), None, depth, at))

        beside = say(invented_ids(1), join["depth"] - 1, join["origin_server_ts"] - 1)
        succeeded(await hub.push(home, [beside, say([event_id(join), event_id(beside)], join["depth"] + 1)]), "the push")
        return room

    async def has_topic(room):
        return ("m.room.topic", "") in await alice.state(room.id)

    large = await join_beside_a_branch("large", 16_001)
    small = await join_beside_a_branch("small", 10)
    need(await until(lambda: has_topic(small), 120), "not even the state with ten keyless events was used")
    need(await until(lambda: large.host.was_asked("/state/"), 120), "the large state was not fetched")

    # It has all the time that it needs, while it looks into the events.
    looked_into = None
    while looked_into != (looked_into := len({it.path for it in large.host.heard if "/event/" in it.path})):
        counts = await until(lambda: has_topic(large), 10)
    expect(counts, "the state with over 16,000 keyless events is not used")


run(story)
