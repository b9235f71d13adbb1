"""A client whose device is on the disk gets no hard logout, which would make it discard its encryption keys.

The client refreshes its token, and the server then starts on a copy of its disk from before.
"""

import os
import shutil

from case import expect, run
from world import need, succeeded


async def story(world):
    home = await world.server()
    wish = {"username": "alice", "password": os.urandom(12).hex(), "auth": {"type": "m.login.dummy"}, "refresh_token": True}
    first = succeeded(await home.client("POST", "/v3/register", wish), "registering")
    await home.stop()
    shutil.copytree(home.data, world.folder / "old")
    await home.start()
    second = succeeded(await home.client("POST", "/v3/refresh", {"refresh_token": first["refresh_token"]}), "refreshing")

    home.kill()
    shutil.rmtree(home.data)
    shutil.copytree(world.folder / "old", home.data)
    await home.start()

    answer = await home.client("GET", "/v3/account/whoami", token=second["access_token"])
    need(answer.status in (200, 401), f"`/whoami` gave {answer.status}")
    expect(answer.status == 200 or answer.body.get("soft_logout"), "the refreshed token gets a hard logout")


run(story)
