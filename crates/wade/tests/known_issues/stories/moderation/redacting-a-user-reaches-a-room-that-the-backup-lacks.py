"""After a restore, `wade users redact` reaches a room that has yet to come back, or says that it has not.

CONTROL=1 leaves out the restore.
"""

import asyncio

from _net import CONTROL, Net, backup, restore
from _operating import wade
from case import expect, run
from world import need, succeeded, until


async def story(world):
    net = Net(world, 2)
    home, away = await net.start()
    eve, bob = await home.user("eve"), await away.user("bob")
    room = await bob.create_room("public_chat")
    copy = await backup(home)
    succeeded(await eve.try_join(room, away.name), "her join")
    await eve.state(room)
    spam = await eve.say(room, "spam")
    need(await until(lambda: bob.sees(room, spam), 20), "the message was not delivered")
    if not CONTROL:
        net.cut([home])
        await restore(home, copy)
    status, said = await asyncio.to_thread(wade, home, "users", "redact", "eve")
    expect(status != 0 or "redacted: 1" in said, f"the lost room was passed over in silence: {said.strip()!r}")


run(story)
