"""An encrypting bridge (`org.matrix.msc3202`) answers 500 to every transaction with events while its database is away. Ada sends
three messages and Bob joins. The bridge comes back and pings. It must get the outage's messages, and before later ones. In the control nobody joins."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies
from _devices import ENCRYPTED
from case import expect, run
from world import need, succeeded, until


async def story(world):
    bridge = await Bridge(world, **{"org.matrix.msc3202": True}).start()
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await ada.create_room("public_chat", initial_state=ENCRYPTED)
    succeeded(await bridge.bot(home).try_join(room), "the bot's join")
    need(await until(lambda: bridge.events, 10), "the bridge got nothing")
    await asyncio.sleep(2)

    bridge.status_for = lambda body: 500 if body["events"] else 200
    for text in ("one", "two", "three"):
        await ada.say(room, text)
    if not CONTROL:
        succeeded(await bob.try_join(room), "Bob's join")
    await asyncio.sleep(3)
    bridge.status_for = lambda body: 200
    await bridge.ping(home)
    await ada.say(room, "after")
    await until(lambda: len(bodies(bridge.events)) >= 4, 25)
    expect(bodies(bridge.events) == ["one", "two", "three", "after"], f"25 s after its return and its ping, the bridge has {bodies(bridge.events)}")


run(story, 60)
