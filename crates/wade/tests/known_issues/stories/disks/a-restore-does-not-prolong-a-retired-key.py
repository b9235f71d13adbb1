"""A restore does not prolong a retired key.

CONTROL=1 makes the backup after the rotation.
"""

from _dumps import keys_of
from _net import CONTROL, backup, command, restore
from case import expect, run


async def story(world):
    home = await world.server()
    await home.user("ada")
    (stolen,), _ = await keys_of(home)

    async def its_end():
        return (await home.federation("GET", "/_matrix/key/v2/server")).body["old_verify_keys"][stolen]["expired_ts"]

    copy = await backup(home)
    await home.stop()
    await command(home, "rotate-key")
    await home.start()
    before = await its_end()
    await restore(home, await backup(home) if CONTROL else copy)
    after = await its_end()
    expect(after <= before, f"the stolen key is now published as valid until the restore, {after - before} ms longer")


run(story)
