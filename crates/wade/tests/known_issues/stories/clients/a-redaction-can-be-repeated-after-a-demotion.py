"""A moderator redacts and is demoted. Her client repeats the request, and must get the same answer."""

from _access import CONTROL
from _mesh import join, put_state
from case import expect, run
from events import escape


async def story(world):
    home = await world.server()
    ada, mod = await home.user("ada"), await home.user("mod")
    room = await ada.create_room("public_chat", power_level_content_override={"users": {mod.id: 50}})
    await join(mod, room)
    path = f"/rooms/{escape(room)}/redact/{escape(await ada.say(room, 'rude'))}/1"
    first = await mod.must("PUT", path, {})
    if not CONTROL:
        await put_state(ada, room, "m.room.power_levels", {"users": {}})
    again = await mod.call("PUT", path, {})
    expect(again.body == first, f"the repeat got {again.status} {again.body}")


run(story)
