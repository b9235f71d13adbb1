"""The server is stopped cleanly, so `wade.sqlite` has every commit. One bit flips in the `-wal` file, if there is one. If the server then refuses
to start, the operator runs `wade restored` as it advises. Nothing may be lost, as on f47ea2cb. CONTROL=1 flips nothing, and CONTROL=delete
deletes the damaged log, which shows that `wade.sqlite` had it all. MESSAGES=200 takes a database that has had checkpoints."""

import asyncio
import os

from _operating import NO_RATE_LIMITS, wade
from case import expect, run
from world import CouldNotRun, need

CONTROL, MESSAGES = os.environ.get("CONTROL"), int(os.environ.get("MESSAGES", 5))


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS)
    alice = await home.user("alice")
    room, sent = await alice.create_room("private_chat"), []

    async def chat():
        for _ in range(MESSAGES):
            sent.append(await alice.say(room, "hello"))
            await alice.must("GET", "/sync")

    await asyncio.gather(chat(), chat(), chat())
    await home.stop()
    need(home.process.returncode == 0, "the stop was not clean")
    log = home.data / "wade.sqlite-wal"
    if CONTROL != "1" and log.exists() and (data := bytearray(log.read_bytes())):
        frames = [at for at in range(32, len(data) - 4119, 4120) if data[at + 8:at + 16] == data[16:24]]
        data[frames[len(frames) // 2] + 2000] ^= 1
        log.write_bytes(data)
    if CONTROL == "delete":
        log.unlink(missing_ok=True)
    try:
        await home.start()
    except CouldNotRun:
        status, said = wade(home, "restored")
        expect(status == 0, f"wade.sqlite was whole, yet the server does not start, and `wade restored` says: {said.strip()[-130:]}")
        await home.start()
    lost = [it for it in sent if not await alice.sees(room, it)]
    account = (await alice.call("GET", "/account/whoami")).status
    expect(not lost, f"wade.sqlite was whole, yet {len(lost)} of {len(sent)} messages are gone, and Alice's token gets {account}")


run(story)
