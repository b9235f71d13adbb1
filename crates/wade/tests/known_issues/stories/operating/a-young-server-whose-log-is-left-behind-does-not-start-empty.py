"""A new server has an account and a message, and is killed before its first checkpoint. Its folder is moved without the `-wal` file. `last-commit` shows
that commits are gone, so the server must not start, and must have everything once the log is put back. CONTROL=1 restarts the server once beforehand."""

import asyncio
import os

from case import expect, run
from world import CouldNotRun


async def story(world):
    home = await world.server()
    if os.environ.get("CONTROL"):
        await home.stop()
        await home.start()
    alice = await home.user("alice")
    room = await alice.create_room("private_chat")
    message = await alice.say(room, "hello")
    await asyncio.sleep(0.5)
    home.kill()

    async def starts():
        try:
            await home.start()
        except CouldNotRun:
            return False
        return True

    log = home.data / "wade.sqlite-wal"
    left_behind = log.rename(world.folder / "left-behind")
    if started := await starts():
        token = (await alice.call("GET", "/account/whoami")).status
        home.kill()
    left_behind.rename(log)
    is_back = await starts() and await alice.sees(room, message)
    expect(not started, started and f"it started without its commits, and Alice's token got {token}; with the log put back it works: {is_back}")
    expect(is_back, f"with the log put back: {home.last_words()}")


run(story)
