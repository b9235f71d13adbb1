"""A scroll has every message (`saved`, limit 3).

Two servers' messages follow a backlog, which the plain resident is serving all the while, and which takes 40 s to fetch.
"""

from _plain import PlainRoom, is_full, scroll, serve_events_slowly
from case import expect, run
from events import MEMBER, event_id
from world import need, succeeded, until

BACKLOG = 2000


async def story(world):
    home, hub, bob = await world.server(), world.peer("hub.good.test"), world.peer("bob.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(bob, MEMBER, {"membership": "join"}, bob.user)
    room.route("backfill", room.backfill)
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    for _ in range(BACKLOG):
        room.say(hub, "Meanwhile")
    serve_events_slowly(hub)
    for peer in (hub, bob):
        succeeded(await peer.push(home, [room.say(peer, "News")]), "the push")
    need(await until(lambda: alice.sees(room.id, event_id(room.history[-1])), 60), "the news was not shown")

    expect((await scroll(alice, room.id)).count("Meanwhile") == BACKLOG, "the scroll has passed the backlog")


run(story)
