"""Alice leaves after the backup. The room's only other server is plain, and tells nothing to one without a member."""

from _net import backup, restore
from _plain import PlainRoom, is_full, pushed_to
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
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
    sent = await alice.call(*alice.message(room.id, "This waits for the hub"))
    expect(sent.status == 403 and room.id not in await alice.rooms(), "Alice is joined again at home")


run(story)
