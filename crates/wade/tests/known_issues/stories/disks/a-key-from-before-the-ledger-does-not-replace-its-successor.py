"""A key from before the ledger does not replace its successor.

CONTROL=1 has the ledger from the start.
"""

import shutil

from _dumps import keys_of
from _net import CONTROL, backup, command, restore
from case import expect, run


async def story(world):
    home = await world.server()
    await home.user("ada")
    stolen, _ = await keys_of(home)
    copy = await backup(home)
    await home.stop()
    await command(home, "rotate-key")
    if not CONTROL:
        shutil.rmtree(f"{home.data}.ledger", ignore_errors=True)
    await home.start()
    await restore(home, copy)
    in_use, retired = await keys_of(home)
    expect(in_use != stolen, f"the stolen key signs again, and {retired} are retired")


run(story)
