"""A user who is kicked is out, though we have signed their join a second time.

Bob joins through a member that Alice did not name, and the parent of his join is slow to come. The kick cites the join that this member took.
"""

import asyncio

from _plain import PlainRoom, hold, is_full, membership_in
from case import expect, run
from events import MEMBER, event_id
from world import need, refusal, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, bob, room, is_ready = await home.user("alice"), await home.user("bob"), PlainRoom(hub, "club"), asyncio.Event()
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    hold(hub, ["/state", "/event/", "/get_missing_events/"], is_ready)
    member.routes.update({piece: route for piece, route in hub.routes.items() if "/key/" not in piece})
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
    room.say(hub, "Not yet pushed")
    succeeded(await bob.try_join(room.id, member.name, seconds=20), "Bob's join")

    kick = room.write(hub, MEMBER, {"membership": "leave"}, bob.id)
    succeeded(await hub.push(home, [kick]), "the kick")
    is_ready.set()
    need(await until(lambda: alice.sees(room.id, event_id(kick)), 60), "the kick was not shown")
    need(await until(lambda: is_full(alice, room.id), 60), "the state stays partial")

    async def is_out():
        return await membership_in(alice, room.id, bob.id) == "leave"

    expect(await until(is_out, 15), "the second join has undone the kick")


run(story)
