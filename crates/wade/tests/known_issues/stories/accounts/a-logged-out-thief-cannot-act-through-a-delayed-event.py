"""Threat model: a thief keeps nothing once the device is logged out.
With Ada's token he schedules power levels that name him. She logs out everywhere. He then sends them, with no token."""

from _access import CONTROL, login, register
from case import expect, run
from events import escape
from world import need

DELAYED = "/unstable/org.matrix.msc4140/delayed_events"


async def story(world):
    home = await world.server()
    ada, thief = await register(home, "ada"), await home.user("thief")
    stolen = await login(home, "ada")
    room = await ada.create_room("public_chat")
    path = f"/rooms/{escape(room)}/state/m.room.power_levels/"
    levels = await stolen.must("GET", path)
    levels["users"][thief.id] = 100

    async def schedule():
        return (await stolen.call("PUT", path + "?org.matrix.msc4140.delay=86400000", levels)).body.get("delay_id", "none")

    delay_id = None if CONTROL else await schedule()
    await ada.must("POST", "/logout/all", {})
    need((await stolen.call("GET", "/account/whoami")).status == 401, "the stolen token still works")
    delay_id = delay_id or await schedule()
    renewed = await home.client("POST", f"{DELAYED}/{delay_id}/restart", {})
    sent = await home.client("POST", f"{DELAYED}/{delay_id}/send", {})
    level = (await (await login(home, "ada")).must("GET", path))["users"].get(thief.id)
    expect(level is None, f"after /logout/all, with no token, he put it off for another day ({renewed.status}), "
           f"sent it ({sent.status}), and has level {level} in her room")


run(story)
