"""Q100: an item that a bridge refuses holds up nothing else.
A bridge takes half a second to fail on each of two messages, always. During a short outage it also gives 500 for the next three. Then it is
well, and the room is quiet. Those three do not come for minutes. In the control the first message is harmless.

Cause: `Feed::follow` (appservices/feed/mod.rs) soon retries only the first two suspects, since whichever is tried as the bridge comes back overtakes the others.
"""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge
from case import expect, run
from world import need, until


class Slow(Bridge):
    async def handle(self, request):
        answer = await super().handle(request)
        if self.offered and "poison" in str(self.offered[-1]):
            await asyncio.sleep(0.5)
        return answer


async def story(world):
    bridge = await Slow(world).start()
    bot = bridge.bot(await world.server(top=NO_RATE_LIMITS + bridge.setting))
    room = await bot.create_room("public_chat")
    await bot.say(room, "ready")
    need(await until(lambda: "ready" in str(bridge.events), 40), "the bridge heard nothing")
    bridge.status_for = lambda body: 500 if body["events"] else 200
    for text in ("harmless" if CONTROL else "poison", "more poison", "one", "two", "the last"):
        await bot.say(room, text)

    async def is_given_up():
        count = len(bridge.offered)
        alone = [body for _, body in bridge.offered if len(body["events"]) == 1]
        return "the last" in str(alone) and not await until(lambda: len(bridge.offered) > count, 3)

    need(await until(is_given_up, 40), "the last was never tried alone")
    bridge.status_for = lambda body: 500 if "poison" in str(body) else 200
    expect(await until(lambda: "the last" in str(bridge.events), 13), "13 s after its outage, the bridge lacks three good messages")


run(story)
