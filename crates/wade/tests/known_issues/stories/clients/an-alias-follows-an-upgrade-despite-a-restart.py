"""Another server upgrades a room that has an alias and a directory entry here. Bob joins the new room, and his
server is restarted just afterwards. The alias and the entry stay on the dead room for as long as the new one is quiet.
"""

import asyncio

from _chat import CONTROL, restart, room_of
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away = await world.server("wade.home.test"), await world.server("wade.away.test")
    alice, bob = await away.user("alice"), await home.user("bob")
    old = await room_of(alice, bob, room_version="11", power_level_content_override={"events": {"m.room.canonical_alias": 0}})
    alias = f"/directory/room/{escape(f'#garden:{home.name}')}"
    await bob.must("PUT", alias, {"room_id": old})
    await bob.must("PUT", f"/directory/list/room/{escape(old)}", {"visibility": "public"})
    new = (await alice.must("POST", f"/rooms/{escape(old)}/upgrade", {"new_version": "12"}))["replacement_room"]

    async def has_tombstone():
        return ("m.room.tombstone", "") in await bob.state(old)

    need(await until(has_tombstone, 10), "the tombstone did not come")
    await asyncio.sleep(2)
    succeeded(await bob.try_join(new, away.name), "Bob's join")
    await bob.state(new)
    await asyncio.sleep(0.3)
    if not CONTROL:
        await restart(home)

    async def have_moved():
        listed = [it["room_id"] for it in (await bob.must("GET", "/publicRooms"))["chunk"]]
        return (await bob.must("GET", alias))["room_id"] == new and listed == [new]

    expect(await until(have_moved, 60, 1), "a minute after the restart the alias and the directory still lead to the old room")


run(story)
