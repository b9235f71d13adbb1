"""A restore sends no delayed event early that was restarted.

CONTROL=1 kills and starts the server without a restore.
"""

import asyncio
import time

from _net import CONTROL, at, backup, restore
from case import expect, run
from world import need, succeeded, until

DELAYED, DELAY = "/unstable/org.matrix.msc4140/delayed_events", 8


async def story(world):
    home, away = await world.server(top="limits.rate_limits = false"), await world.server("wade.away.test")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await ada.create_room("public_chat")
    succeeded(await bob.try_join(room, home.name), "the join")
    path = at(room, f"/send/m.room.message/1?org.matrix.msc4140.delay={DELAY * 1000}")
    delay = (await ada.must("PUT", path, {"msgtype": "m.text", "body": "I am gone"}))["delay_id"]
    copy = asyncio.create_task(backup(home))
    began = last = time.time()

    async def restart():
        nonlocal began, last
        last = time.time()
        if not copy.done():
            began = last
        succeeded(await home.client("POST", f"{DELAYED}/{delay}", {"action": "restart"}, ada.token), "a restart")
        return last > began + DELAY

    need(await until(restart, 60, 0.5), "the backup did not end")
    if CONTROL:
        home.kill()
        await home.start()
    else:
        await restore(home, await copy)

    async def is_settled():
        return "finalised_ts" in str(succeeded(await home.client("GET", f"{DELAYED}/{delay}", token=ada.token), "the delayed event"))

    need(await until(is_settled, 60), "the delayed event did not end")
    for event in await ada.timeline(room):
        after = event["origin_server_ts"] / 1000 - last
        expect(event["type"] != "m.room.message" or after > DELAY - 0.1, f"with a delay of {DELAY} s, it was sent {after:.1f} s after its last restart")


run(story)
