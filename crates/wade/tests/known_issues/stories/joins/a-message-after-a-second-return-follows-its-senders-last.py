"""Each event of a user descends from their previous one (`order`, limit 7).

The room is closed, and its resident lags: it takes in nothing that Alice pushes. She leaves and returns through it. Bob has both events and
cites them, so her leave stands. Then she returns through that resident once more, and speaks.
"""

from _plain import PlainRoom, is_full, join_through_a_laggard, pushed_to
from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, bob = await world.server(), world.peer("hub.good.test"), world.peer("bob.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(bob, MEMBER, {"membership": "join"}, bob.user)
    room.add(hub, JOIN_RULES, {"join_rule": "invite"})
    room.add(hub, MEMBER, {"membership": "invite"}, alice.id)
    succeeded(await alice.try_join(room.id, hub.name), "the first join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    first = await alice.say(room.id, "One")
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})

    def pushed():
        return {event_id(event): event for peer in (hub, bob) for body in pushed_to(peer) for event in body["pdus"]}

    async def is_out():
        return room.id not in await alice.rooms()

    leaves = await until(lambda: [it for it, event in pushed().items() if event["content"].get("membership") == "leave"], 60)
    need(leaves, "her leave was not pushed")
    succeeded(await join_through_a_laggard(alice, room.id, hub.name), "the first return")
    merge = bob.event(room.id, MESSAGE, {"body": "Both"}, [*leaves, event_id(room.history[-1])], room.auth(bob.user), depth=20)
    succeeded(await bob.push(home, [merge]), "Bob's push")
    need(await until(is_out, 60), "her leave did not stand")
    if (await alice.try_join(room.id, hub.name)).status != 200:
        return
    answer = await alice.call(*alice.message(room.id, "Two"), seconds=60)
    if answer.status != 200:
        return

    need(await until(lambda: answer.body["event_id"] in pushed(), 60), "the message was not pushed")
    events, ancestors = {**hub.events, **pushed()}, [answer.body["event_id"]]
    for ancestor in ancestors:
        ancestors += [it for it in events.get(ancestor, {}).get("prev_events", []) if it not in ancestors]
    expect(first in ancestors, "the message after the second return does not follow the last one")


run(story)
