"""A server notice comes in a room whose invite the user cannot reject.
Ada has blocked invites, and the operator sends her a notice."""

from _access import CONTROL, wade
from case import expect, run
from events import escape
from world import until


async def story(world):
    home = await world.server()
    ada = await home.user("ada")
    if not CONTROL:
        await ada.must("PUT", f"/user/{escape(ada.id)}/account_data/m.invite_permission_config", {"default_action": "block"})
    status, said = await wade(home, "users", "notify", "ada", "Your account will be closed on Friday")

    async def is_shown():
        rooms = (await ada.must("GET", "/sync")).get("rooms", {})
        return rooms.get("invite") or rooms.get("join")

    expect(status != 0 or await until(is_shown, 5), f"the command said {said!r}, but her sync has no invite and no room")


run(story)
