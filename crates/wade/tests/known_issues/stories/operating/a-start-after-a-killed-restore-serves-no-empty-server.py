"""`wade restore` is killed, and the server starts, as at a reboot. CONTROL=1 lets it finish."""

import os
import shutil

from _disks import CONTROL, NO_RATE_LIMITS, must, wade
from case import expect, run
from world import CouldNotRun, need, until


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS)
    alice = await home.user("alice")
    room, backup = await alice.create_room("private_chat"), world.folder / "backup"
    for _ in range(300):
        await alice.say(room, os.urandom(20000).hex())
    must(home, "backup", backup)
    await home.stop()
    shutil.rmtree(home.data)
    restore = home.command("restore", backup)
    if not CONTROL:
        await until((home.data / "wade.sqlite.draft").exists, 10, 0.001)
        restore.kill()
    restore.wait()
    need((home.data / "wade.sqlite").exists() == CONTROL, "the kill came too late")
    try:
        await home.start()
    except CouldNotRun:
        return need(not CONTROL, "no start after a whole restore")
    old = await alice.call("GET", "/joined_rooms")
    new = await home.client("POST", "/v3/register", {"username": "alice", "password": "another-one-123", "auth": {"type": "m.login.dummy"}})
    await home.stop()
    expect(old.status == 200, f"Alice gets {old.status} {old.body}, registering her name gives {new.status}, "
           f"and a second restore exits with {wade(home, 'restore', backup)[0]}")


run(story)
