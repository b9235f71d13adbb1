"""After a restore, `wade users redact` and `wade media quarantine ROOM` reach what the server has missed, or say that they have not.

CONTROL=1 lets the server catch up first.
"""

import asyncio

from _net import CONTROL, Net, at, backup, restore, send
from _operating import download, upload, wade
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    net = Net(world, 2)
    home, away = await net.start()
    ada, eve, bob = await home.user("ada"), await home.user("eve"), await away.user("bob")
    room = await ada.create_room("public_chat")
    for user in (eve, bob):
        succeeded(await user.try_join(room, home.name), "a join")
    file = await upload(eve, b"spam")
    copy = await backup(home)
    spam = await send(eve, room, {"msgtype": "m.file", "body": "spam", "url": file})
    need(await until(lambda: bob.sees(room, spam), 20), "the message was not delivered")

    mend = (lambda: None) if CONTROL else net.cut([home], hold=True)
    await restore(home, copy)
    if CONTROL:
        await ada.say(room, "Caught up")
    commands = [asyncio.create_task(asyncio.to_thread(wade, home, *it)) for it in (("users", "redact", "eve"), ("media", "quarantine", room))]
    await asyncio.wait(commands, timeout=5)
    mend()
    redact, quarantine = await asyncio.gather(*commands)
    await ada.say(room, "Caught up")
    need(await until(lambda: ada.sees(room, spam), 20), "the message did not come back")
    left = [(redact, (await ada.must("GET", at(room, f"/event/{escape(spam)}")))["content"]), (quarantine, (await download(home, ada, file)).status == 200)]
    wrong = [said.strip() for (status, said), is_served in left if status == 0 and is_served]
    expect(not wrong, f"the spam is served, though the commands succeeded with {wrong}")


run(story)
