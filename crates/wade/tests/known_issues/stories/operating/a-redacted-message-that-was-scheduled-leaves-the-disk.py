"""Redacted content is erased from the disk after `redacted_for`.

Alice schedules a message. It is sent, and she redacts it. Five times `redacted_for` later, its text is looked for
in the database and in her list of delayed events. CONTROL=1 sends it without a delay.
"""

import asyncio
import json

from _moving import CONTROL
from case import expect, run
from events import escape
from world import need, until

TEXT = "the-door-code-is-4711"


async def story(world):
    home = await world.server(top='retention.redacted_for = "2s"')
    alice = await home.user("alice")
    room = await alice.create_room("private_chat")
    delay = "" if CONTROL else "?org.matrix.msc4140.delay=200"
    made = await alice.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/1{delay}", {"msgtype": "m.text", "body": TEXT})

    async def sent():
        return next((event["event_id"] for event in await alice.timeline(room) if event["content"].get("body") == TEXT), None)

    need(event := await until(sent, 10), "it was never sent")
    await alice.must("PUT", f"/rooms/{escape(room)}/redact/{escape(event)}/2", {})
    await asyncio.sleep(10)
    paths = ["/unstable/org.matrix.msc4140/delayed_events" + end for end in ("", "/" + made.get("delay_id", "none"))]
    places = [f"GET {path}" for path in paths if TEXT in json.dumps((await home.client("GET", path, token=alice.token)).body)]
    await home.stop()
    places += [file.name for file in home.data.glob("wade.sqlite*") if TEXT.encode() in file.read_bytes()]
    expect(not places, f"the redacted text is still in {' and in '.join(places)}")


run(story)
