"""A room's visibility in the directory defaults to `public`."""

from case import expect, run
from events import escape
from world import need


async def story(world):
    alice = await (await world.server()).user("alice")
    path = f"/directory/list/room/{escape(await alice.create_room('public_chat'))}"
    named = await alice.call("PUT", path, {"visibility": "public"})
    need(named.status in (200, 403), f"publishing gave {named.status}")
    expect((await alice.call("PUT", path, {})).status != 400, "a request that names no visibility is refused")


run(story)
