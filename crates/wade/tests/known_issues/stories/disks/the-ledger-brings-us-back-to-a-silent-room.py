"""After a restore our users are back in the rooms that they joined since the backup, and in none that they have left.

The rooms' only other server is plain, and sends nothing.
"""

from _net import backup, restore
from _plain import PlainRoom
from case import expect, run
from events import escape
from world import succeeded, until


async def story(world):
    home, hub = await world.server(federation="rejoin_after_s = 2"), world.peer("hub.good.test")
    alice, left, room = await home.user("alice"), PlainRoom(hub, "left"), PlainRoom(hub, "club")
    copy = await backup(home)
    for each in (left, room):
        succeeded(await alice.try_join(each.id, hub.name), "the join")
    # The hub takes in nothing that it is pushed, so it goes on counting that join.
    await alice.must("POST", f"/rooms/{escape(left.id)}/leave", {})
    await restore(home, copy)
    hub.heard.clear()

    async def is_back():
        return room.id in await alice.rooms()

    expect(await until(is_back, 25), "the silent room was not joined again")
    expect(not any(f"/make_join/{left.id}" in it.path for it in hub.heard), "a room that Alice had left was sought")


run(story)
