"""A room with one plain peer, which Alice leaves after the backup that is then restored."""

from _net import backup, restore
from _plain import PlainRoom, is_full, pushed_to
from events import escape
from world import need, succeeded, until


async def leave_and_restore(world):
    home, hub = await world.server(top="rooms.partial_state_wait_s = 5"), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    copy = await backup(home)
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})
    leaves = await until(lambda: [it for body in pushed_to(hub) for it in body["pdus"] if it["content"].get("membership") == "leave"], 60)
    need(leaves, "the leave was not pushed")
    room.append(leaves[0])

    await restore(home, copy)
    return alice, room, hub
