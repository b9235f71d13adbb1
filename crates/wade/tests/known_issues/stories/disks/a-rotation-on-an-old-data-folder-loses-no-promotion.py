"""A rotation on an old data folder loses no promotion.

CONTROL=1 rotates no key.
"""

import shutil

from _net import CONTROL, command
from case import expect, run
from world import CLIENT_PORT


async def story(world):
    home = await world.server()
    ada, bob = await home.user("ada"), await home.user("bob")
    await command(home, "users", "promote", "ada")
    await home.stop()
    snapshot = shutil.copytree(home.data, world.folder / "snapshot")
    await home.start()
    await command(home, "users", "promote", "bob")
    await command(home, "users", "demote", "ada")
    await home.stop()
    shutil.rmtree(home.data)
    shutil.copytree(snapshot, home.data)
    if not CONTROL:
        await command(home, "rotate-key")
    await command(home, "restored")
    await home.start()
    url = f"http://{home.address}:{CLIENT_PORT}/_synapse/admin/v2/users"
    admins = [it.id for it in (ada, bob) if (await world.http("good.test", "GET", url, None, {"Authorization": f"Bearer {it.token}"})).status == 200]
    expect(admins == [bob.id], f"the admins are {admins}, and not bob")


run(story)
