"""A member may read what was said while they were joined (`saved`, limit 3).

History is for `joined` members. The founder answers a message that has an invented parent, and Alice leaves before either has reached us.
Every peer tells the true state there, in which she is joined.
"""

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, MESSAGE, escape, event_id, invented_ids, make_event
from world import need, succeeded, until


async def story(world):
    home, hub, mallory = await world.server(), world.peer("hub.good.test"), world.peer("mallory.evil.test")
    alice, carol, room = await home.user("alice"), await home.user("carol"), PlainRoom(hub, "club")
    room.add(mallory, MEMBER, {"membership": "join"}, mallory.user)
    room.add(hub, "m.room.history_visibility", {"history_visibility": "joined"})
    succeeded(await carol.try_join(room.id, hub.name), "Carol's join")
    need(await until(lambda: is_full(carol, room.id), 60), "the state did not become full")
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    ids = [event["event_id"] for event in (await alice.state(room.id)).values()]
    join = (await alice.state(room.id))[MEMBER, alice.id]["event_id"]
    room.route("state_ids", lambda *_: {"pdu_ids": ids, "auth_chain_ids": ids})

    forged = hub.keep(make_event(mallory.key, room.id, mallory.user, MESSAGE, {"body": "Hello"}, [join, *invented_ids(1)], room.auth(mallory.user), depth=0, at=1))
    answer = hub.event(room.id, MESSAGE, {"body": "Welcome"}, [join, event_id(forged)], room.auth(hub.user))
    topic = hub.event(room.id, "m.room.topic", {"topic": "Whole"}, [event_id(answer)], room.auth(hub.user), "", 101)
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})
    succeeded(await hub.push(home, [forged, answer, topic]), "the push")
    need(await until(lambda: carol.sees(room.id, event_id(topic)), 60), "the room did not go on")
    need(await carol.sees(room.id, event_id(answer)), "Carol cannot read the answer")
    succeeded(await alice.try_join(room.id, hub.name), "Alice's return")

    expect(await until(lambda: alice.sees(room.id, event_id(answer)), 10), "Alice cannot read what was said while she was joined")


run(story)
