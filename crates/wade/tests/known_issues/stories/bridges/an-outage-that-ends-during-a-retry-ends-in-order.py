"""A bridge's database is away, so it answers 500 to each event, after 0.3 s. Ada sends eight messages, and then the room is
quiet. The database comes back a second after Wade has begun to try again. The bridge must get them in order. In the control it comes back between two tries."""

import asyncio
import time

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies
from case import expect, run
from world import need, succeeded, until


class SlowToFail(Bridge):
    async def handle(self, request):
        answer = await super().handle(request)
        await asyncio.sleep(0.3 * (answer.status == 500))
        self.last_asked = time.monotonic()
        return answer


async def story(world):
    bridge = await SlowToFail(world).start()
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada = await home.user("ada")
    room = await ada.create_room("public_chat")
    succeeded(await bridge.bot(home).try_join(room), "the bot's join")
    need(await until(lambda: bridge.events, 10), "the bridge got nothing")

    bridge.status_for = lambda body: 500 if body["events"] else 200
    said = list("12345678")
    for text in said:
        await ada.say(room, text)
    await asyncio.sleep(1)
    need(await until(lambda: time.monotonic() - bridge.last_asked > 2, 40), "Wade never paused")
    if not CONTROL:
        tries = len(bridge.offered)
        need(await until(lambda: len(bridge.offered) > tries, 20, 0.02), "Wade did not try again")
        await asyncio.sleep(1.05)
    bridge.status_for = lambda body: 200
    need(await until(lambda: len(bodies(bridge.events)) >= len(said), 30), "the bridge did not catch up")
    expect(bodies(bridge.events) == said, f"the bridge got {bodies(bridge.events)}")


run(story, 90)
