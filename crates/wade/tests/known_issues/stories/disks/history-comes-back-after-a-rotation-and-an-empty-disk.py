"""History comes back after a rotation and an empty data folder, given the present key and the ledger.

CONTROL=1 rotates no key.
"""

import shutil

from _dumps import keys_of
from _net import CONTROL, command
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away = await world.server(), await world.server("wade.away.test")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await ada.create_room("public_chat")
    succeeded(await bob.try_join(room, home.name), "his join")
    said = await ada.say(room, "Before the rotation")
    need(await until(lambda: bob.sees(room, said), 20), "the message was not delivered")
    (first,), _ = await keys_of(home)
    await home.stop()
    if not CONTROL:
        await command(home, "rotate-key")
    await home.start()
    await home.stop()
    key = (home.data / "signing.key").read_text()
    shutil.rmtree(home.data)
    home.data.mkdir()
    (home.data / "signing.key").write_text(key)
    await home.start()
    ada = await home.user("ada")
    succeeded(await ada.try_join(room, away.name), "her return")

    async def is_back():
        return said in str((await ada.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=100", seconds=60)).body)

    is_shown, is_published = bool(await until(is_back, 60)), first in sum(await keys_of(home), [])
    expect(is_shown and is_published, f"the old message is shown: {is_shown}; its key is published: {is_published}")


run(story)
