"""A restore demotes no admin who was promoted again.

CONTROL=1 leaves out the demotion and the second promotion.
"""

from _net import CONTROL, backup, command, restore
from case import expect, run
from world import CLIENT_PORT, need


async def story(world):
    home = await world.server()
    ada = await home.user("ada")

    async def is_admin():
        url = f"http://{home.address}:{CLIENT_PORT}/_synapse/admin/v2/users"
        return (await world.http("good.test", "GET", url, None, {"Authorization": f"Bearer {ada.token}"})).status == 200

    await command(home, "users", "promote", "ada")
    copy = await backup(home)
    for verb in () if CONTROL else ("demote", "promote"):
        await command(home, "users", verb, "ada")
    need(await is_admin(), "Ada is no admin")
    await restore(home, copy)
    expect(await is_admin(), "the restore took away rights that Ada had both in the backup and at the loss")


run(story)
