"""Deactivation leaves the user's rooms.
After a restore the operator deactivates Eve again, while her room still waits for peers."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS, must, wade
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS, federation="restored_wait_s = 75")
    ada, eve = await home.user("ada"), await home.user("eve")
    room = await ada.create_room("public_chat")
    succeeded(await eve.try_join(room), "Eve's join")
    await home.stop()
    if not CONTROL:
        await must(home, "restored")
    await home.start()
    status, said = await wade(home, "users", "deactivate", "eve")

    async def can_speak():
        return (await ada.call(*ada.message(room, "hello"), seconds=90)).status == 200

    need(await until(can_speak, 100, 1), "the room never caught up")
    await asyncio.sleep(10)
    members = (await ada.must("GET", f"/rooms/{escape(room)}/joined_members"))["joined"]
    expect(status != 0 or eve.id not in members, f"the command succeeded with {said!r}, and 10 s after the room works again she is still joined")


run(story)
