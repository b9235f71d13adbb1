"""A message reaches every server with its content (`saved`).

Like Synapse, the plain servers keep the first copy that they are pushed. Alice's server has a witness push for it, and
that witness takes the content out. The signature still holds.
"""

import asyncio

from case import expect, run
from events import VENDOR, event_id, redact
from world import need, until


async def story(world):
    home = await world.server(top="limits.rate_limits = false", federation="relay_above = 0\npush_to_all_up_to = 0")
    alice, delegate = await home.user("alice"), world.peer("delegate.evil.test", ["heads", "express", "relay"])
    crowd = {peer.name: peer for peer in (world.peer(f"p{n}.good.test") for n in range(30))}
    room = await alice.create_room("public_chat", power_level_content_override={"users": {delegate.user: 50}})

    def keep_first(peer, events):
        for event in events:
            peer.events.setdefault(event_id(event), event)
        return {"pdus": {}}

    def carry(_, request):
        for job in request["commissions"]:
            for name in job["task"].get("push_to", ()):
                keep_first(crowd[name], [{**redact(event), "signatures": event["signatures"]} for event in job["pdus"]])
        return {"reports": [{"ticket": job["ticket"], "taken_by": job["task"].get("push_to", [])} for job in request["commissions"]]}

    for peer in crowd.values():
        peer.routes["/v1/send/"] = lambda _, transaction, peer=peer: keep_first(peer, transaction["pdus"])
        await peer.join(home, room)
    delegate.routes[f"{VENDOR}.carry/"] = carry
    await delegate.join(home, room)
    # A server that has just joined is given no work, but a restart forgets who is new.
    await home.stop()
    await home.start()
    await delegate.introduce(home)

    for _ in range(30):
        said = await alice.say(room, "Hello")
        need(await until(lambda: all(said in peer.events for peer in crowd.values()), 40), "the message did not reach everybody")
        expect(all(peer.events[said]["content"] for peer in crowd.values()), "plain servers keep the message without its content")
        await asyncio.sleep(0.5)
    need(delegate.was_asked(".carry/"), "the delegate was given no work")


run(story, 110)
