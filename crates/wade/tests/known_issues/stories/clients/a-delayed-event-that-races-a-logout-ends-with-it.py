"""A thief keeps scheduling power levels with Ada's token while she logs out everywhere. None may be left for him to send."""

import asyncio

from _access import CONTROL, login, register
from _mesh import join
from case import expect, run
from events import escape
from world import until

DELAYED = "/unstable/org.matrix.msc4140/delayed_events"


async def story(world):
    home = await world.server()
    thief = await home.user("thief")
    for attempt in range(3):
        ada = await register(home, f"ada{attempt}")
        stolen, room = await login(home, f"ada{attempt}"), await ada.create_room("public_chat")
        await join(thief, room)
        path, ids = f"/rooms/{escape(room)}/state/m.room.power_levels/", []
        levels = await stolen.must("GET", path)
        levels["users"][thief.id] = 100

        async def keep_scheduling():
            while len(ids) < 40 and (answer := await stolen.call("PUT", path + "?org.matrix.msc4140.delay=86400000", levels)).status == 200:
                ids.append(answer.body["delay_id"])

        lanes = asyncio.gather(*(keep_scheduling() for _ in range(4)))
        await (lanes if CONTROL else until(lambda: ids, 5, 0.001))
        await ada.must("POST", "/logout/all", {})
        await lanes
        await asyncio.sleep(2)
        for delay_id in ids:
            await home.client("POST", f"{DELAYED}/{delay_id}/send", {})
        level = (await thief.must("GET", path))["users"].get(thief.id)
        expect(level is None, f"in attempt {attempt + 1}, 2 s after /logout/all and with no token, he gave himself level {level}")


run(story)
