"""A denied server's messages reach no user.
Bob's to-device message is waiting when his server is denied. Afterwards he redacts, with a reason, and a third server passes that on."""

import asyncio
import json

from _access import CONTROL, NO_RATE_LIMITS, deny
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away, third = [await world.server(f"wade.{name}.test", top=NO_RATE_LIMITS) for name in ("home", "away", "w1")]
    ada, bob, tom = await home.user("ada"), await away.user("bob"), await third.user("tom")
    room = await ada.create_room("public_chat")
    for user in (tom, bob):
        succeeded(await user.try_join(room, home.name), "a join")
    join = (await bob.state(room))["m.room.member", bob.id]["event_id"]
    if not CONTROL:
        await bob.must("PUT", "/sendToDevice/m.key.verification.request/1", {"messages": {ada.id: {"*": {"body": "spam to a device"}}}})
    await asyncio.sleep(2)
    await home.stop()
    deny(home, "wade.away.test")
    await home.start()

    if not CONTROL:
        await bob.must("PUT", f"/rooms/{escape(room)}/redact/{escape(join)}/1", {"reason": "spam as a reason"})
    said = await bob.say(room, "spam as a message")
    need(await until(lambda: tom.sees(room, said), 20), "Tom did not hear Bob")
    said = await tom.say(room, "hello")
    need(await until(lambda: ada.sees(room, said), 30), "Ada did not hear Tom")
    shown = json.dumps(await ada.must("GET", "/sync"))
    found = [text for text in ("spam as a message", "spam as a reason", "spam to a device") if text in shown]
    expect(not found, f"Ada's sync has {found}")


run(story)
