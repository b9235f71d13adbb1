"""What came before a join comes on scrolling back (`saved`, limit 2).

A message from beside the join reaches the plain resident just after that. It is one of its heads, which `make_join` would show.
"""

from _plain import PlainRoom, scroll
from case import expect, run
from events import MESSAGE, event_id, make_event
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    fork, depth = [event_id(room.history[-1])], len(room.history) + 1
    beside = hub.keep(make_event(hub.key, room.id, hub.user, MESSAGE, {"body": "Beside"}, fork, room.auth(hub.user), depth=depth))
    for text in ("One", "Two", "Three"):
        room.say(hub, text)

    def make_join(*call):
        offer = room.make_join(*call)
        offer["event"]["prev_events"].append(event_id(beside))
        return offer

    async def is_shown():
        return "Beside" in await scroll(alice, room.id)

    def state_ids(*_):
        ids = [event_id(event) for event in room.history[:depth - 1]]
        return {"pdu_ids": ids, "auth_chain_ids": ids}

    room.route("backfill", room.backfill)
    room.route("state_ids", state_ids)
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    room.route("make_join", make_join)
    first = await scroll(alice, room.id)
    need("One" in first, "the scroll lacks the join's ancestors")

    merge = make_event(hub.key, room.id, hub.user, MESSAGE, {"body": "Merge"}, [event_id(room.history[-1]), event_id(beside)],
                       room.auth(hub.user), depth=len(room.history) + 1)
    succeeded(await hub.push(home, [hub.keep(merge)]), "the push")
    need(await until(is_shown, 60, 1), "no later scroll has the message either")
    expect("Beside" in first, "the first scroll lacks the message of the side branch")


run(story)
