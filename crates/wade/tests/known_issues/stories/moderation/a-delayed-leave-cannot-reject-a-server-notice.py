"""A user cannot reject the invite to a server notice.
Ada's leave is refused, so she schedules the same leave as a delayed event."""

import asyncio

from _access import CONTROL, must
from case import expect, run
from events import escape
from world import need


async def story(world):
    home = await world.server()
    ada = await home.user("ada")
    await must(home, "users", "notify", "ada", "Please read our new terms")
    [room] = (await ada.must("GET", "/sync"))["rooms"]["invite"]
    need((await ada.call("POST", f"/rooms/{escape(room)}/leave", {})).status == 403, "a plain rejection was not refused")
    delay = "" if CONTROL else "?org.matrix.msc4140.delay=1"
    await ada.call("PUT", f"/rooms/{escape(room)}/state/m.room.member/{escape(ada.id)}{delay}", {"membership": "leave"})
    await asyncio.sleep(2)
    expect(room in (await ada.must("GET", "/sync")).get("rooms", {}).get("invite", {}), "she has rejected the invite without joining")


run(story)
