"""A message from a user whom nobody removed is shown (`saved`, limit 3).

Carol, who had left, comes back and speaks just as the room is closed, so her message is soft-failed. While Alice is away the room is opened
again on that branch, and Carol's join wins after all. Then Alice returns. What Carol backdated to her first stay is still hidden.
"""

from _plain import PlainRoom, is_full, join_through_a_laggard, membership_in, scroll
from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, carol = await world.server(), world.peer("hub.good.test"), world.peer("carol.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.route("backfill", room.backfill)
    room.add(carol, MEMBER, {"membership": "join"}, carol.user)
    first_join = room.history[-1]

    async def alice_joins():
        succeeded(await join_through_a_laggard(alice, room.id, hub.name), "Alice's join")
        need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    await alice_joins()
    stay = room.write(hub, MESSAGE, {"body": "Hello"})
    succeeded(await hub.push(home, [stay]), "the greeting")
    room.add(carol, MEMBER, {"membership": "leave"}, carol.user)
    succeeded(await carol.push(home, [room.history[-1]]), "Carol's leave")
    depth, auth = len(room.history), room.auth(hub.user)
    backdated = carol.event(room.id, MESSAGE, {"body": "Backdated"}, [event_id(stay)], [*auth[:2], event_id(first_join)], depth=depth)
    join = carol.event(room.id, MEMBER, {"membership": "join"}, [event_id(room.history[-1])], room.auth(carol.user, carol.user, "join"), carol.user, depth + 1)
    words = carol.event(room.id, MESSAGE, {"body": "Words"}, [event_id(join)], [*auth[:2], event_id(join)], depth=depth + 2)
    answer = hub.event(room.id, MESSAGE, {"body": "Answer"}, [event_id(words)], auth, depth=depth + 3)
    succeeded(await hub.push(home, [room.write(hub, JOIN_RULES, {"join_rule": "invite"}, "")]), "the closing")
    succeeded(await hub.push(home, list(map(hub.keep, (join, words, backdated, answer)))), "the other branch")
    need(await until(lambda: alice.sees(room.id, event_id(answer)), 60), "the answer was not shown")
    need(not await alice.sees(room.id, event_id(words)), "the message was not soft-failed")
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})

    opening = room.write(hub, JOIN_RULES, {"join_rule": "public"}, "")
    room.append(join)
    room.history += [words, answer, hub.keep(hub.event(room.id, MESSAGE, {"body": "Both"}, [event_id(opening), event_id(answer)], auth, depth=depth + 4))]
    await alice_joins()
    need(await membership_in(alice, room.id, carol.user) == "join", "Carol's join does not count")

    async def is_shown():
        return "Words" in await scroll(alice, room.id)

    expect(await until(is_shown, 20, 1), "the message of the user whose join came back stays hidden")
    expect(not await alice.sees(room.id, event_id(backdated)), "a message that she sent while she was out is shown")


run(story)
