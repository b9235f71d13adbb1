"""An item that a bridge refuses holds up nothing else, and after an outage it gets everything in order.
A bridge answers 500 to one old event. Much later its database is away, and Wade restarts meanwhile. Then it is back, and pings."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies
from case import expect, run
from world import need, succeeded, until


async def story(world):
    bridge = await Bridge(world).start()
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada = await home.user("ada")
    room = await ada.create_room("public_chat")
    succeeded(await bridge.bot(home).try_join(room), "the bot's join")

    healthy = bridge.status_for = lambda body: 500 if "odd" in bodies(body["events"]) else 200
    await ada.say(room, "usual" if CONTROL else "odd")
    await asyncio.sleep(1)
    await ada.say(room, "all is well")
    need(await until(lambda: "all is well" in bodies(bridge.events), 20), "the bridge got nothing")

    bridge.status_for = lambda body: 500 if body["events"] else 200
    wanted = ["one", "two", "three"]
    for text in wanted:
        await ada.say(room, text)
    await home.stop()
    await home.start()
    await asyncio.sleep(3)
    bridge.status_for = healthy
    await bridge.ping(home)

    def got():
        return [text for text in bodies(bridge.events) if text in (*wanted, "four")]

    await until(lambda: got() == wanted, 75)
    before = got()
    await ada.say(room, "four")
    await until(lambda: len(got()) == 4, 15)
    expect(before == wanted and got() == [*wanted, "four"],
           f"75 s after it was back and had pinged, the bridge had {before} of {wanted}; after a new message it had {got()}")


run(story)
