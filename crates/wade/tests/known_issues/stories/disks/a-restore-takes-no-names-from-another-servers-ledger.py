"""A restore takes no names from another server's ledger.

CONTROL=1 restores nothing.
"""

import shutil

from _net import CONTROL, backup, restore
from case import expect, run


async def story(world):
    home = await world.server()
    await home.user("ada")
    await home.stop()
    shutil.rmtree(home.data)
    await home.start()
    if not CONTROL:
        await restore(home, await backup(home))
    answer = await home.client("GET", "/v3/register/available?username=ada")
    expect(answer.status == 200, f"a name that this server never had is refused: {answer.body}")


run(story)
