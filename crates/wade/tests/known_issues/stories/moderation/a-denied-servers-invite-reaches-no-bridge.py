"""A denied server's invites reach no user or bridge.
While the bridge is down, a spammer invites its bot and Ada. The operator denies that server and restarts. The bridge comes back."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies, deny
from case import expect, run
from world import need, succeeded, until


async def story(world):
    bridge, evil = Bridge(world), world.peer("spam.evil.test")
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada, bot = await home.user("ada"), bridge.bot(home)
    room = await ada.create_room("public_chat")
    succeeded(await bot.try_join(room), "the bot's join")
    await asyncio.sleep(1)

    async def invite():
        return [(await evil.invite(home, f"!spam:{evil.name}", user.id)).status for user in (ada, bot)]

    need(CONTROL or await invite() == [200, 200], "the invites were refused")
    await home.stop()
    deny(home, "*.evil.test")
    await home.start()
    if CONTROL:
        await invite()
    need(not (await ada.must("GET", "/sync")).get("rooms", {}).get("invite"), "Ada is shown the invite too")
    await ada.say(room, "the end")
    await bridge.start()
    await bridge.ping(home)
    need(await until(lambda: "the end" in bodies(bridge.events), 30), "the bridge did not catch up")
    expect(all(event["sender"] != evil.user for event in bridge.events), "the bridge was sent the denied server's invite, which Ada is spared")


run(story)
