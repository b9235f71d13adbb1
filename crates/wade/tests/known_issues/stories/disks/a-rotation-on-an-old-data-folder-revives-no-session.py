"""A rotation on an old data folder revives no session.

CONTROL=1 rotates no key.
"""

import shutil

from _net import CONTROL, backup, command
from case import expect, run


async def story(world):
    home = await world.server()
    ada = await home.user("ada")
    copy = await backup(home)
    await home.stop()
    shutil.rmtree(home.data)
    await command(home, "restore", copy)
    snapshot = shutil.copytree(home.data, world.folder / "snapshot")
    await home.start()
    await ada.must("POST", "/logout", {})
    await home.stop()
    shutil.rmtree(home.data)
    shutil.copytree(snapshot, home.data)
    if not CONTROL:
        await command(home, "rotate-key")
    await home.start()
    expect((await ada.call("GET", "/account/whoami")).status == 401, "the session that was logged out works again")


run(story)
