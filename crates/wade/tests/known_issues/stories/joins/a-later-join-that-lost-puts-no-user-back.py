"""A user who has left is not put back by another user's join (`order`).

The room is closed. A member that lags misses Alice's leave and takes a further join of hers, which loses to that leave.
Then Bob joins through that member, whose state has the join that lost.
"""

import copy

from _plain import PlainRoom, is_full, join_through_a_laggard, pushed_to
from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, escape, event_id
from world import need, refusal, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, bob, room = await home.user("alice"), await home.user("bob"), PlainRoom(hub, "club")
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    room.add(hub, JOIN_RULES, {"join_rule": "invite"})
    room.add(hub, MEMBER, {"membership": "invite"}, bob.id)

    def new_leaves():
        pushed = [event for body in pushed_to(hub) for event in body["pdus"]]
        return [event for event in pushed if event["content"].get("membership") == "leave" and event not in room.history]

    async def alice_comes_and_goes(meanwhile):
        room.write(hub, MEMBER, {"membership": "invite"}, alice.id)
        succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
        need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
        meanwhile()
        await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})
        need(leaves := await until(new_leaves, 60), "her leave was not pushed")
        room.append(leaves[0])

    def member_falls_behind():
        lagging = copy.copy(room)
        lagging.history, lagging.state, member.events = list(room.history), dict(room.state), dict(hub.events)
        for verb, route in (("make_join", lagging.make_join), ("send_join", lagging.send_join), ("state_ids", lagging.state_ids), ("state", lagging.full_state)):
            member.routes[f"/{verb}/{room.id}"] = route

    async def is_out():
        return room.id not in await alice.rooms()

    await alice_comes_and_goes(member_falls_behind)
    room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
    succeeded(await join_through_a_laggard(alice, room.id, member.name), "Alice's return")
    room.route("make_join", room.make_join)
    lost = room.joins[-1]
    both = hub.event(room.id, MESSAGE, {"body": "Both"}, [event_id(room.history[-1]), event_id(lost)], room.auth(hub.user), depth=len(room.history) + 1)
    room.history.append(hub.keep(both))
    succeeded(await hub.push(home, [both]), "the push")
    need(await until(is_out, 60), "her leave did not stand")
    room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
    succeeded(await join_through_a_laggard(bob, room.id, member.name), "Bob's join")
    need(await until(lambda: is_full(bob, room.id), 60), "the state did not become full")

    expect(await until(is_out, 5), "the user who has left is put back by a join that had lost")


run(story)
