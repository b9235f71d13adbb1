"""`wade backup` runs beside the server, which just then erases a redacted message and empties its log. The backup must succeed. That race comes by itself under
load; here the backup is paused while it reads the log. CONTROL=1 pauses it as well, but redacts nothing."""

import asyncio
import contextlib
import os
import signal

from _operating import NO_RATE_LIMITS
from case import expect, run
from events import escape


def pause_as_it_reads_the_log(process):
    """SQLite has the log open once, and the check a second time."""
    folder = f"/proc/{process.pid}/fd"
    while process.poll() is None:
        with contextlib.suppress(OSError):
            if sum(os.readlink(f"{folder}/{it}").endswith("wade.sqlite-wal") for it in os.listdir(folder)) > 1:
                process.send_signal(signal.SIGSTOP)
                return True
    return False


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS + 'retention.redacted_for = "2s"')
    alice = await home.user("alice")
    room, paused = await alice.create_room("private_chat"), 0
    for number in range(30):
        for _ in range(60):
            said = await alice.say(room, "hello")
        backup = home.command("backup", world.folder / f"backup-{number}")
        try:
            if pause_as_it_reads_the_log(backup):
                paused += 1
                if not os.environ.get("CONTROL"):
                    await alice.must("PUT", f"/rooms/{escape(room)}/redact/{escape(said)}/{number}", {})
                await asyncio.sleep(5)
        finally:
            backup.send_signal(signal.SIGCONT)
        expect(backup.wait() == 0, f"the backup of a sound server failed: {home.last_words()[-45:]}")
        if paused == 3:
            return


run(story)
