"""The operator stops the server and copies `wade.sqlite`. The server runs on, and is stopped cleanly again. The operator puts
the copy back and runs `wade restored`. The server must start with what the copy had, as it does on f47ea2cb. CONTROL=1 also deletes the `-wal` file."""

import asyncio
import os
import shutil

from _operating import NO_RATE_LIMITS, wade
from case import expect, run
from world import need


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS)
    alice = await home.user("alice")
    room = await alice.create_room("private_chat")
    database, log, copy = home.data / "wade.sqlite", home.data / "wade.sqlite-wal", world.folder / "copy.sqlite"

    async def chat(messages):
        for _ in range(messages):
            await alice.say(room, "hello")
            await alice.must("GET", "/sync")

    async def chat_and_stop(messages):
        await asyncio.gather(*(chat(messages) for _ in range(3)))
        await home.stop()
        need(home.process.returncode == 0, "the stop was not clean")

    kept = await alice.say(room, "in the copy")
    await chat_and_stop(5)
    shutil.copy(database, copy)
    await home.start()
    await chat_and_stop(200)
    left = log.stat().st_size if log.exists() else 0
    if os.environ.get("CONTROL"):
        log.unlink(missing_ok=True)
    shutil.move(copy, database)
    for command in (["restored"], ["backup", world.folder / "backup"]):
        status, said = wade(home, *command)
        expect(status == 0, f"a clean stop left {left} bytes of log, and `wade {command[0]}` says of a sound copy: {said.strip()[-110:]}")
    await home.start()
    expect(await alice.sees(room, kept), "a message in the copy is gone")


run(story)
