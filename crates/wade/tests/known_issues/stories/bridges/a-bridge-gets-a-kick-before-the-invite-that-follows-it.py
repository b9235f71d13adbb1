"""A bridge gets each room's events in the order of a sync timeline.
Bob on another server speaks, kicks the bridge's bot and invites it again: six times in quick succession, and once
slowly while the bridge is down."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge
from case import expect, run
from events import escape
from world import need, succeeded, until

RIGHT = ["one", "two", "leave", "invite"]


async def story(world):
    bridge = await Bridge(world).start()
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    away = await world.server("wade.away.test", top=NO_RATE_LIMITS)
    bot, bob = bridge.bot(home), await away.user("bob")

    def heard():
        return [event["content"].get("body") or event["content"].get("membership") for event in bridge.events]

    async def play(pause, is_down=False):
        room = await bob.create_room("private_chat", invite=[bot.id])
        succeeded(await bot.try_join(room, away.name), "the bot's join")
        await bot.state(room)
        await bob.say(room, room)
        need(await until(lambda: room in heard(), 10), "the bridge got nothing")
        bridge.events.clear()
        if is_down:
            await bridge.stop()
        for step in (bob.say(room, "one"), bob.say(room, "two"),
                     bob.must("POST", f"/rooms/{escape(room)}/kick", {"user_id": bot.id}), bob.invite(room, bot.id)):
            await step
            await asyncio.sleep(pause)
        if is_down:
            await bridge.start()
            await bridge.ping(home)
        await until(lambda: len(heard()) >= 4, 10)
        return heard()

    wrong = [got for got in [await play(1 if CONTROL else 0) for _ in range(6)] if got != RIGHT]
    after_outage = await play(1, is_down=not CONTROL)
    expect(not wrong and after_outage == RIGHT,
           f"in place of {RIGHT}, a running bridge got {wrong[:1]} in {len(wrong)} of 6 rooms, and one that was down {after_outage}")


run(story)
