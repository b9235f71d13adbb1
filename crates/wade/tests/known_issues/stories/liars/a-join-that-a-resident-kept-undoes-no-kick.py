"""A user who is kicked stays out until they ask to join again.

A member pretends to refuse Bob's join, and keeps it. Bob gets in by a second join, and is kicked. Then the member brings out the first.
"""

import asyncio

from _plain import PlainRoom, hold, is_full, membership_in
from case import expect, run
from events import MEMBER
from world import need, refusal, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.evil.test")
    alice, bob, room, is_ready = await home.user("alice"), await home.user("bob"), PlainRoom(hub, "club"), asyncio.Event()
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    hold(hub, ["/state"], is_ready)
    member.routes.update({piece: route for piece, route in hub.routes.items() if "/key/" not in piece})
    kept = []

    def pretend_to_refuse(_, join):
        kept.append(join)
        return refusal(403, "M_FORBIDDEN")

    async def bob_is(membership):
        return await membership_in(alice, room.id, bob.id) == membership

    member.routes[f"/send_join/{room.id}"] = pretend_to_refuse
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    if (await bob.try_join(room.id, member.name)).status != 200:
        succeeded(await bob.try_join(room.id, hub.name), "Bob's join")
    need(kept, "the member was sent no join")
    is_ready.set()
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    succeeded(await hub.push(home, [room.write(hub, MEMBER, {"membership": "leave"}, bob.id)]), "the kick")
    need(await until(lambda: bob_is("leave"), 60), "the kick did not count")

    succeeded(await member.push(home, kept), "the kept join")

    await asyncio.sleep(5)
    expect(await bob_is("leave"), "a join that a resident kept undid the kick")


run(story)
