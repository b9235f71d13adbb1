"""Nobody waits over 3 s for a message (`join`), even if the witness that was to push it for us does nothing."""

import asyncio
import time

from case import expect, run
from events import VENDOR
from world import need, until


async def story(world):
    home = await world.server(top="limits.rate_limits = false", federation="relay_above = 0\npush_to_all_up_to = 0")
    alice, delegate = await home.user("alice"), world.peer("delegate.evil.test", ["heads", "express", "relay"])
    crowd = {peer.name: peer for peer in (world.peer(f"p{n}.good.test") for n in range(30))}
    room = await alice.create_room("public_chat", power_level_content_override={"users": {delegate.user: 50}})

    def keep(peer, events):
        for event in events:
            peer.keep(event)
        return {"pdus": {}}

    for peer in crowd.values():
        peer.routes["/v1/send/"] = lambda _, transaction, peer=peer: keep(peer, transaction["pdus"])
        await peer.join(home, room)
    delegate.routes[f"{VENDOR}.carry/"] = lambda *_: {"reports": []}
    await delegate.join(home, room)
    # A server that has just joined is given no work, but a restart forgets who is new.
    await home.stop()
    await home.start()
    await delegate.introduce(home)

    for _ in range(30):
        began = time.monotonic()
        said = await alice.say(room, "Hello")
        need(await until(lambda: all(said in peer.events for peer in crowd.values()), 40, 0.05), "the message did not reach everybody")
        expect(time.monotonic() - began < 3, "the message waited for the silent delegate")
        await asyncio.sleep(0.5)
    need(delegate.was_asked(".carry/"), "the delegate was given no work")


run(story, 110)
