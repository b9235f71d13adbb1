"""A ledger that is copied after `wade restore`, and before the first start, still counts.

CONTROL=1 copies the ledger first.
"""

import pathlib
import shutil

from _net import CONTROL, backup, command
from _real import PASSWORD, account
from case import expect, run


async def story(world):
    home = await world.server()
    ada = await account(home, "ada")
    copy = await backup(home)
    await command(home, "users", "reset-password", "ada")
    await home.stop()
    ledger = pathlib.Path(f"{home.data}.ledger")
    on_the_old_machine = ledger.rename(world.folder / "old.ledger")
    shutil.rmtree(home.data)
    if CONTROL:
        shutil.copytree(on_the_old_machine, ledger)
    await command(home, "restore", copy)
    if not CONTROL:
        shutil.copytree(on_the_old_machine, ledger, dirs_exist_ok=True)
    await command(home, "restored")
    await home.start()
    session = await ada.call("GET", "/account/whoami")
    login = await home.client("POST", "/v3/login", {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "ada"}, "password": PASSWORD})
    expect((session.status, login.status) == (401, 403), f"the ended session gets {session.status}, and the replaced password {login.status}")


run(story)
