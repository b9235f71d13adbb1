"""A client that adds up its syncs has the server's state (`converge`).

Alice's client sleeps while she leaves and joins again, and wakes under partial state. Meanwhile Carol has left, and
over a thousand events have passed.
"""

import asyncio
import json

from case import expect, run
from events import MEMBER, MESSAGE, escape, event_id, make_event, now
from world import HostedRoom, need, succeeded, until

LAZY = escape(json.dumps({"room": {"timeline": {"limit": 1}, "state": {"lazy_load_members": True}}}))


async def membership_after(absence, world, home, number):
    """What the client ends up believing of Carol."""
    resident, carol = world.peer(f"resident{number}.good.test"), world.peer(f"carol{number}.shady.test")
    alice, room, is_ready = await home.user(f"alice{number}"), HostedRoom(resident, "club"), asyncio.Event()
    client = {"since": "", "carol": None}

    def say(peer):
        room.history.append(resident.keep(make_event(peer.key, room.id, peer.user, MESSAGE, {"body": "Hello"}, [event_id(room.history[-1])],
                                                     room.auth(peer.user), None, len(room.history) + 1, now())))
        return room.history[-1]

    def state(request, _):
        earlier = [event for event in room.history[:ids.index(request.query["event_id"])] if "state_key" in event]
        return {"pdus": list({(e["type"], e["state_key"]): e for e in earlier}.values()), "auth_chain": earlier}

    async def state_ids(request, _):
        await is_ready.wait()
        ids[:] = map(event_id, room.history)
        told = state(request, None)
        return {"pdu_ids": list(map(event_id, told["pdus"])), "auth_chain_ids": list(map(event_id, told["auth_chain"]))}

    def send_join(request, join):
        answer = room.send_join(request, join)
        chain = [event for event in room.history if event.get("state_key") in (alice.id, resident.user)]
        room.append(join)
        return {**answer, "auth_chain": chain}

    async def sync():
        answer = await alice.must("GET", f"/sync?timeout=0&filter={LAZY}{client['since']}")
        client["since"], entry = f"&since={answer['next_batch']}", answer.get("rooms", {}).get("join", {}).get(room.id, {})
        for event in entry.get("state", {}).get("events", []) + entry.get("timeline", {}).get("events", []):
            if event.get("state_key") == carol.user:
                client["carol"] = event["content"]["membership"]

    async def is_full():
        return (await alice.call("GET", f"/rooms/{escape(room.id)}/members", seconds=5)).status == 200

    async def hears(peer, event):
        succeeded(await peer.push(home, [event]), "a push")
        need(await until(lambda: alice.sees(room.id, event_id(event)), 30), "an event was not shown")

    ids = []
    for verb, route in (("state", state), ("state_ids", state_ids), ("send_join", send_join)):
        room.route(verb, route)
    room.add(carol, MEMBER, {"membership": "join"}, carol.user)
    is_ready.set()
    succeeded(await alice.try_join(room.id, resident.name), "the join")
    need(await until(is_full, 30), "the room did not turn full")
    await hears(carol, say(carol))
    await sync()
    need(client["carol"] == "join", "the client never heard of Carol")

    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})
    leave = await until(lambda: [event for request in resident.heard if "/v1/send/" in request.path for event in request.body["pdus"]
                                 if event["content"].get("membership") == "leave"], 30)
    need(leave, "the leave was not pushed")
    room.append(leave[0])
    room.add(carol, MEMBER, {"membership": "leave"}, carol.user)
    for _ in range(absence):
        say(resident)
    is_ready.clear()
    succeeded(await alice.try_join(room.id, resident.name), "the second join")
    await sync()
    is_ready.set()
    need(await until(is_full, 30), "the room did not turn full again")
    for _ in range(10):
        await sync()
        await asyncio.sleep(0.3)
    return client["carol"]


async def story(world):
    home = await world.server()
    need(await membership_after(10, world, home, 1) == "leave", "even a short absence is not corrected")
    expect(await membership_after(1100, world, home, 2) == "leave", "the client goes on showing a member who has left")


run(story)
