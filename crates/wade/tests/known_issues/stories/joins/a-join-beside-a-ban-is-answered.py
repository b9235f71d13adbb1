"""A join is let in or refused (`join`, limit 6).

Alice has joined and the state is partial. Bob is banned, and joins through a member that has not heard of that.
The parent of his join is slow to come. Once it is here the join loses, and he is owed a refusal.
"""

import asyncio

from _plain import PlainRoom, hold, join_through_a_laggard
from case import expect, run
from events import MEMBER, event_id
from world import need, refusal, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, bob, room = await home.user("alice"), await home.user("bob"), PlainRoom(hub, "club")
    has_parent = asyncio.Event()
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    hold(hub, ["/state"], asyncio.Event())
    hold(hub, ["/event/", "/get_missing_events/"], has_parent)
    member.routes.update({piece: route for piece, route in hub.routes.items() if "/key/" not in piece})
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
    ban = hub.keep(hub.event(room.id, MEMBER, {"membership": "ban"}, [event_id(room.history[-1])], room.auth(hub.user), bob.id, len(room.history) + 1))
    succeeded(await hub.push(home, [ban]), "the ban")
    need(await until(lambda: alice.sees(room.id, event_id(ban)), 60), "the ban was not shown")
    parent = room.say(member, "Not yet pushed")

    joining = asyncio.create_task(join_through_a_laggard(bob, room.id, member.name, seconds=120))
    need(await until(lambda: member.was_asked("/send_join/"), 120), "Bob's join did not reach the member")
    await asyncio.sleep(15)
    has_parent.set()
    succeeded(await member.push(home, [parent]), "the parent")

    answer = await joining
    expect(answer.status in (200, 403), "the join beside the ban was neither let in nor refused")


run(story)
