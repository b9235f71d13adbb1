"""A member without power cannot stop our user from speaking.

Bo set the join rule and left, long before Alice joined. Mallory cites that rule as a parent, and her second server says that Bo had left before it.
"""

import asyncio

from _plain import PlainRoom, is_full
from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, POWER, event_id
from world import need, politely, succeeded, until


async def story(world):
    home, hub, bo = await world.server(), world.peer("hub.good.test"), world.peer("bo.good.test")
    mallory, teller = world.peer("mallory.evil.test"), world.peer("teller.shady.test", ["state_digests"])
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    for peer in (bo, mallory, teller):
        room.add(peer, MEMBER, {"membership": "join"}, peer.user)
    room.add(hub, POWER, {"users": {hub.user: 100, bo.user: 50}})
    rule = room.write(bo, JOIN_RULES, {"join_rule": "public"}, "")
    room.write(bo, MEMBER, {"membership": "leave"}, bo.user)
    chain = list(room.history)
    room.route("send_join", lambda *call: {**room.send_join(*call), "auth_chain": chain})
    # A short history would settle the matter.
    for number in range(2100):
        room.say(hub, str(number))
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    lie = [event_id(event) for event in room.state.values() if event is not rule]
    teller.routes["/state_ids/"] = lambda *_: {"pdu_ids": lie, "auth_chain_ids": []}
    await teller.introduce(home)
    parents = [event_id(room.history[-1]), event_id(rule)]
    bait = mallory.event(room.id, MESSAGE, {"body": "Hello"}, parents, room.auth(mallory.user), depth=3000)
    succeeded(await mallory.push(home, [bait]), "Mallory's push")
    # The lie is told in the cross-check, which by ruling 10 puts no plain question for this long.
    await asyncio.sleep(30)
    need(await until(lambda: teller.was_asked(event_id(rule)[1:]), 30), "her second server was not asked")

    await asyncio.sleep(5)
    answer = await politely(lambda: alice.call(*alice.message(room.id, "Hello")))
    expect(answer.status == 200, f"Alice can no longer speak: {answer.body}")


run(story)
