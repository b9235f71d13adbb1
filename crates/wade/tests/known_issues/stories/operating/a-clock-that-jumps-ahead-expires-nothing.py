"""Messages are kept for an hour. The date jumps a year ahead under the running server, and another year while it is
stopped. CONTROL=1 leaves the date alone."""

import asyncio
import glob
import os
from unittest import mock

from _moving import CONTROL
from case import expect, run
from world import need


async def story(world):
    library, clock = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), world.folder / "clock"
    need(library, "faketime is not installed")
    clock.write_text("+0")
    with mock.patch.dict(os.environ, LD_PRELOAD=library[0], FAKETIME_TIMESTAMP_FILE=str(clock),
                         FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1"):
        # The shortest age sets how often the policy is applied.
        home = await world.server(top='retention.messages_for = "1h"\nretention.redacted_for = "4s"')
        alice = await home.user("alice")
        room = await alice.create_room("private_chat")
        said = await alice.say(room, "for an hour")
        await asyncio.sleep(3)

        clock.write_text("+0" if CONTROL else "+1y")
        await asyncio.sleep(6)
        expect(await alice.sees(room, said), "the message expired when the date jumped")

        await home.stop()
        clock.write_text("+0" if CONTROL else "+2y")
        await home.start()
        await asyncio.sleep(5)
        expect(await alice.sees(room, said), "the message expired at a start with a wrong date")


run(story)
