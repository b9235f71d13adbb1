"""A join returns within 3 s (`join`).

Alice has joined and the state is partial. Bob joins through a member that she did not name, which is slow to give the parent of his join.
"""

import asyncio

from _plain import PlainRoom, hold
from case import expect, run
from events import MEMBER
from world import need, refusal, succeeded


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, bob, room, is_ready = await home.user("alice"), await home.user("bob"), PlainRoom(hub, "club"), asyncio.Event()
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    hold(hub, ["/state", "/event/", "/get_missing_events/"], is_ready)
    member.routes.update({piece: route for piece, route in hub.routes.items() if "/key/" not in piece})
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
    room.say(hub, "Not yet pushed")

    answer = await bob.try_join(room.id, member.name, seconds=20)
    need(member.was_asked("/send_join/"), "Bob's join did not reach the member")
    is_ready.set()
    succeeded(await bob.try_join(room.id, member.name, seconds=60), "Bob's join, once its parent could be had")
    expect(answer.status == 200, "the second join waited for its ancestors")


run(story)
