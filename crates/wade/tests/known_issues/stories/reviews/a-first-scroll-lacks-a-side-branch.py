"""What came before a join comes on scrolling back (`saved`, limit 2).

A message from beside the join reaches the plain resident just after that. It is one of its heads, which `make_join` would show.
"""

from _plain import PlainRoom
from case import expect, run
from events import MESSAGE, escape, event_id, make_event, now
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    fork, depth = [event_id(room.history[-1])], len(room.history) + 1
    beside = hub.keep(make_event(hub.key, room.id, hub.user, MESSAGE, {"body": "Beside"}, fork, room.auth(hub.user), depth=depth))
    for text in ("One", "Two", "Three"):
        room.say(hub, text)

    def backfill(request, _):
        parents = hub._serve_parents(request, {"latest_events": request.query.getall("v"), "earliest_events": [], "limit": 100})
        named = [hub.events[it] for it in request.query.getall("v") if it in hub.events]
        return {"origin": hub.name, "origin_server_ts": now(), "pdus": named + parents["events"][::-1]}

    def make_join(*call):
        offer = room.make_join(*call)
        offer["event"]["prev_events"].append(event_id(beside))
        return offer

    async def scroll():
        seen, query = [], ""
        while (page := await alice.must("GET", f"/rooms/{escape(room.id)}/messages?dir=b&limit=100{query}")).get("end"):
            seen, query = seen + page["chunk"], f"&from={escape(page['end'])}"
        return [event["content"].get("body") for event in seen + page["chunk"]]

    async def is_shown():
        return "Beside" in await scroll()

    def state_ids(*_):
        ids = [event_id(event) for event in room.history[:depth - 1]]
        return {"pdu_ids": ids, "auth_chain_ids": ids}

    room.route("backfill", backfill)
    room.route("state_ids", state_ids)
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    room.route("make_join", make_join)
    first = await scroll()
    need("One" in first, "the scroll lacks the join's ancestors")

    merge = make_event(hub.key, room.id, hub.user, MESSAGE, {"body": "Merge"}, [event_id(room.history[-1]), event_id(beside)],
                       room.auth(hub.user), depth=len(room.history) + 1)
    succeeded(await hub.push(home, [hub.keep(merge)]), "the push")
    need(await until(is_shown, 60, 1), "no later scroll has the message either")
    expect("Beside" in first, "the first scroll lacks the message of the side branch")


run(story)
