"""What is redacted during an outage arrives redacted, and an outage costs no disk.
The bridge answers 500 to every item while its database is away. Ada posts a secret by mistake, and redacts it."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, Bridge, bodies
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    bridge = await Bridge(world).start()
    home = await world.server(top=bridge.setting + NO_RATE_LIMITS)
    ada = await home.user("ada")
    room = await ada.create_room("public_chat")
    succeeded(await bridge.bot(home).try_join(room), "the bot's join")
    need(await until(lambda: bridge.events, 10), "the bridge got nothing")

    bridge.status_for = lambda body: 503 if CONTROL else 500 if body["events"] else 200
    for text in ("one", "two", "my secret"):
        said = await ada.say(room, text)
        await asyncio.sleep(1)
    await ada.must("PUT", f"/rooms/{escape(room)}/redact/{escape(said)}/1", {})
    await ada.say(room, "the end")
    await asyncio.sleep(3)
    bridge.status_for = lambda body: 200
    await bridge.ping(home)
    need(await until(lambda: "the end" in bodies(bridge.events), 30), "the bridge did not catch up")
    expect("my secret" not in bodies(bridge.events), f"over 3 s after the redaction the bridge came back and was given {bodies(bridge.events)}")


run(story)
