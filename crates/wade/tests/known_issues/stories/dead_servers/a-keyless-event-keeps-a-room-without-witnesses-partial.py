"""A dead server does not keep a room partial (`join`, ruling 4).

In two rooms the only witness fails just after the join, and a member lists the state. One room has the join of a server whose key nobody has.
"""

import types

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, Key
from world import need, refusal, succeeded, until


async def story(world):
    home = await world.server()
    alice, key = await home.user("alice"), Key("dead.w5.test:29448")
    dead = types.SimpleNamespace(key=key, user=f"@someone:{key.server}")

    async def join_and_lose_the_witness(name, others):
        hub, member = world.peer(f"{name}.good.test"), world.peer(f"{name}.shady.test")
        room = PlainRoom(hub, name)
        for joiner in (member, *others):
            room.add(joiner, MEMBER, {"membership": "join"}, joiner.user)
        room.add(hub, "m.room.topic", {"topic": "Soldering"})
        for piece in (f"/state_ids/{room.id}", f"/state/{room.id}", "/v1/event/", "/get_missing_events/"):
            member.routes[piece], hub.routes[piece] = hub.routes[piece], lambda *_: refusal(502, "M_UNKNOWN")
        succeeded(await alice.try_join(room.id, hub.name), "the join")
        return room.id

    with_the_dead = await join_and_lose_the_witness("graveyard", [dead])
    all_alive = await join_and_lose_the_witness("club", [])

    need(await until(lambda: is_full(alice, all_alive), 180), "a member's list would not do even with all its keys")
    expect(await until(lambda: is_full(alice, with_the_dead), 20), "the room with the keyless event stays partial")


run(story)
