"""Just after a restore, while the room's other server is down, Alice changes her name and gets 200.
The room cannot sign yet, and that error is dropped. So it keeps her old name, also once it has caught up.
"""

import shutil

from _chat import CONTROL, room_of
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    home, away = await world.server("wade.home.test"), await world.server("wade.away.test")
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await room_of(alice, bob)
    await bob.state(room)
    await home.stop()
    await away.stop()
    if not CONTROL:
        need(home.command("backup", world.folder / "copy").wait() == 0, "the backup failed")
        shutil.rmtree(home.data)
        need(home.command("restore", world.folder / "copy").wait() == 0, "the restore failed")
    await home.start()
    change = "PUT", f"/profile/{escape(alice.id)}/displayname", {"displayname": "Alice Newname"}
    first = await alice.call(*change, seconds=70)
    await away.start()

    async def can_speak():
        return (await alice.call(*alice.message(room, "back again"))).status == 200

    need(await until(can_speak, 90), "the room never caught up")
    if first.status != 200:
        await alice.must(*change)

    async def name():
        return (await bob.state(room))["m.room.member", alice.id]["content"]["displayname"]

    async def is_new():
        return await name() == "Alice Newname"

    expect(await until(is_new, 20), f"the change got {first.status}, and the room, which has caught up, still calls her {await name()}")


run(story)
