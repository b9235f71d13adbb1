"""A newcomer reads at once (`join`).

History is for `joined` members. A message follows Alice's join, and its sender was invited by a server that is now silent, whose key we lack.
Two other servers' messages follow that one.
"""

import asyncio

from _plain import PlainRoom, hold
from case import expect, run
from events import MEMBER, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, bob = await world.server(), world.peer("hub.good.test"), world.peer("bob.good.test")
    silent, guest, is_back = world.peer("silent.evil.test"), world.peer("guest.shady.test"), asyncio.Event()
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(hub, "m.room.history_visibility", {"history_visibility": "joined"})
    for peer in (bob, silent):
        room.add(peer, MEMBER, {"membership": "join"}, peer.user)
    room.add(silent, MEMBER, {"membership": "invite"}, guest.user)
    room.add(guest, MEMBER, {"membership": "join"}, guest.user)
    hold(silent, [""], is_back)
    hold(hub, ["/state"], is_back)
    succeeded(await alice.try_join(room.id, hub.name), "the join")

    pushes = [asyncio.create_task(peer.push(home, [room.say(peer, "Welcome")])) for peer in (guest, hub, bob)]
    last = event_id(room.history[-1])
    is_read = await until(lambda: alice.sees(room.id, last), 3.5)
    is_back.set()
    await asyncio.gather(*pushes)
    need(await until(lambda: alice.sees(room.id, last), 90), "the message was never shown")
    expect(is_read, "the newcomer's reading waited for the silent server's key")


run(story)
