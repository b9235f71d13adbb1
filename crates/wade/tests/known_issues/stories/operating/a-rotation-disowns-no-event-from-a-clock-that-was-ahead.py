"""Alice makes a room while her server's clock is two hours ahead, as when local time is taken for UTC. The clock is corrected, and the key is
rotated. A new server's user then joins and reads. CONTROL=1 leaves the rotation out."""

import glob
import os

from _moving import CONTROL, NO_RATE_LIMITS, must
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "faketime is not installed")
    wrong = {"LD_PRELOAD": library[0], "FAKETIME": "+2h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    os.environ.update(wrong)
    home = await world.server(top=NO_RATE_LIMITS)
    for name in wrong:
        del os.environ[name]
    alice = await home.user("alice")
    room = await alice.create_room("public_chat")
    said = await alice.say(room, "hello")
    await home.stop()
    if not CONTROL:
        must(home, "rotate-key")
    await home.start()

    bob = await (await world.server("wade.away.test")).user("bob")
    joined = await bob.try_join(room, home.name, seconds=40)

    async def reads():
        page = await bob.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=50")
        return any(event["event_id"] == said for event in page.body.get("chunk", []))

    has_read = bool(await until(reads, 30, 1))
    expect(has_read, f"a newcomer's join gets {joined.status} {joined.body.get('error', '')}, and he cannot read Alice's message")


run(story)
