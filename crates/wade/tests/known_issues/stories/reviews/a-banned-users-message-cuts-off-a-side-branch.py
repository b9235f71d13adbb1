"""What was said on a branch beside our join is shown (`saved`, limits 2 and 3).

A partition heals just after Alice has joined. On its other side the founder spoke, and then Bob, who has since been banned on ours.
"""

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, MESSAGE, escape, event_id, make_event, now
from world import need, succeeded, until


async def story(world):
    home, hub, bob = await world.server(), world.peer("hub.good.test"), world.peer("bob.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(bob, MEMBER, {"membership": "join"}, bob.user)
    state, bobs_auth = list(map(event_id, room.history)), room.auth(bob.user)

    def say(peer, text, parents, auth):
        depth = max(parent["depth"] for parent in parents) + 1
        return hub.keep(make_event(peer.key, room.id, peer.user, MESSAGE, {"body": text}, list(map(event_id, parents)), auth, depth=depth))

    founders = say(hub, "Beside", room.history[-1:], room.auth(hub.user))
    bobs = say(bob, "Quite so", [founders], bobs_auth)
    for text in ("One", "Two", "Three"):
        room.say(hub, text)

    def backfill(request, _):
        named = request.query.getall("v")
        parents = hub._serve_parents(request, {"latest_events": named, "earliest_events": [], "limit": 100})["events"]
        return {"origin": hub.name, "origin_server_ts": now(), "pdus": [hub.events[it] for it in named if it in hub.events] + parents[::-1]}

    async def scroll():
        seen, query = [], ""
        while (page := await alice.must("GET", f"/rooms/{escape(room.id)}/messages?dir=b&limit=100{query}")).get("end"):
            seen, query = seen + page["chunk"], f"&from={escape(page['end'])}"
        return [event["content"].get("body") for event in seen + page["chunk"]]

    room.route("backfill", backfill)
    room.route("state_ids", lambda *_: {"pdu_ids": state, "auth_chain_ids": state})
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    ban = room.write(hub, MEMBER, {"membership": "ban"}, bob.user)
    merge = say(hub, "Together again", [ban, bobs], room.auth(hub.user))
    succeeded(await hub.push(home, [ban, merge]), "the push")
    need(await until(lambda: hub.was_asked(escape(event_id(bobs))) or hub.was_asked(event_id(bobs)), 60), "the branch was not asked about")
    topic = hub.keep(hub.event(room.id, "m.room.topic", {"topic": "Whole"}, [event_id(merge)], room.auth(hub.user), "", merge["depth"] + 1))
    succeeded(await hub.push(home, [topic]), "the push")
    need(await until(lambda: alice.sees(room.id, event_id(topic)), 60), "the room did not go on")

    async def is_shown():
        return "Beside" in await scroll()

    need("One" in await scroll(), "the scroll lacks the join's ancestors")
    expect(await until(is_shown, 10, 1), "the founder's message behind the banned user's is never shown")


run(story)
