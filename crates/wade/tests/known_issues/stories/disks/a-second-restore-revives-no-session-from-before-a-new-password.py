"""docs/disks.md, The ledger: a restore undoes no logout.

A thief logs in between two backups. The operator restores the first, and resets Ada's password, which logs her out everywhere.
Then the operator finds the later backup, and restores that. The new password holds, and the thief's token must not work.

CONTROL=1 leaves out the first restore.
"""

from _net import CONTROL, backup, restore
from _operating import NO_RATE_LIMITS, must
from case import expect, run
from world import User, succeeded


def proof(password):
    return {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "ada"}, "password": password}


async def log_in(home, password):
    session = succeeded(await home.client("POST", "/v3/login", proof(password)), "a login")
    return User(home, session["user_id"], session["access_token"], "good.test")


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS)
    password = must(home, "users", "create", "ada").split()[-1]
    earlier = await backup(home)
    thief = await log_in(home, password)
    later = await backup(home)
    if not CONTROL:
        await restore(home, earlier)
    must(home, "users", "reset-password", "ada")
    await restore(home, later)
    expect((await thief.call("GET", "/account/whoami")).status == 401, "the thief's token works after the password was reset")


run(story)
