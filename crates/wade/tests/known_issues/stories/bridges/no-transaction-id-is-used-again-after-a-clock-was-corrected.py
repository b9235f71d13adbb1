"""A bridge misses no event, and can tell a repeat by its transaction's ID.
Wade's clock was an hour ahead, and is corrected. Ada types for a moment, Wade restarts, and she sends five messages."""

import asyncio
import glob
import os
from unittest import mock

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    library, clock = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), world.folder / "clock"
    need(library, "faketime is not installed")
    clock.write_text("+0" if CONTROL else "+1h")
    bridge = await Bridge(world, receive_ephemeral=True).start()
    with mock.patch.dict(os.environ, LD_PRELOAD=library[0], FAKETIME_TIMESTAMP_FILE=str(clock),
                         FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1"):
        home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada = await home.user("ada")
    room = await ada.create_room("public_chat")
    succeeded(await bridge.bot(home).try_join(room), "the bot's join")
    need(await until(lambda: bridge.events, 10), "the bridge got nothing")

    clock.write_text("+0")
    await asyncio.sleep(3)
    for is_typing in (True, False, True, False):
        await ada.must("PUT", f"/rooms/{escape(room)}/typing/{escape(ada.id)}", {"typing": is_typing, "timeout": 5000})
        await asyncio.sleep(0.5)
    await home.stop()
    await home.start()

    wanted = [f"message {n}" for n in range(1, 6)]
    for text in wanted:
        await ada.say(room, text)
        await asyncio.sleep(0.5)
    await until(lambda: bodies(bridge.events) == wanted, 10)
    reused = sum(bridge.taken.get(number, body) != body for number, body in bridge.offered)
    expect(bodies(bridge.events) == wanted,
           f"{reused} transactions came under IDs that others had had, so of 5 messages the bridge took {bodies(bridge.events)}")


run(story)
