"""A message is shown once its sender's join counts (`saved`).

Carol was kicked, and comes back and speaks just as the room is closed. Her join wins after all, while Alice is out of the room.
"""

from _plain import PlainRoom, is_full, join_through_a_laggard, scroll
from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, carol = await world.server(), world.peer("hub.good.test"), world.peer("carol.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.route("backfill", room.backfill)
    room.add(carol, MEMBER, {"membership": "join"}, carol.user)

    async def alice_joins():
        succeeded(await join_through_a_laggard(alice, room.id, hub.name), "Alice's join")
        need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    async def is_shown():
        return "Words" in await scroll(alice, room.id)

    await alice_joins()
    succeeded(await hub.push(home, [room.write(hub, MESSAGE, {"body": "Hello"})]), "the greeting")
    room.add(hub, MEMBER, {"membership": "leave"}, carol.user)
    kick, depth, auth = room.history[-1], len(room.history), room.auth(hub.user)
    succeeded(await hub.push(home, [kick]), "the kick")
    join = carol.event(room.id, MEMBER, {"membership": "join"}, [event_id(kick)], room.auth(carol.user, carol.user, "join"), carol.user, depth + 1)
    words = carol.event(room.id, MESSAGE, {"body": "Words"}, [event_id(join)], [*auth[:2], event_id(join)], depth=depth + 2)
    answer = hub.event(room.id, MESSAGE, {"body": "Answer"}, [event_id(words)], auth, depth=depth + 3)
    succeeded(await hub.push(home, [room.write(hub, JOIN_RULES, {"join_rule": "invite"}, "")]), "the closing")
    succeeded(await hub.push(home, list(map(hub.keep, (join, words, answer)))), "the branch")
    need(await until(lambda: alice.sees(room.id, event_id(answer)), 60), "the answer is not shown")
    need(not await alice.sees(room.id, event_id(words)), "her message was not soft-failed")
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})

    opening = room.write(hub, JOIN_RULES, {"join_rule": "public"}, "")
    room.append(join)
    both = hub.event(room.id, MESSAGE, {"body": "Both"}, [event_id(opening), event_id(answer)], auth, depth=len(room.history) + 4)
    room.history += [words, answer, hub.keep(both)]
    await alice_joins()

    expect(await until(is_shown, 12, 1), "the message of the user whose join came back stays hidden")


run(story)
