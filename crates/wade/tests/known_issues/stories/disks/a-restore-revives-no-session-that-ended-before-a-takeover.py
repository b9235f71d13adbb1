"""docs/disks.md, The ledger: a restore undoes no logout and no new password, as long as the ledger is kept.

After the dump, Ada changes her password through process A, which logs a thief out. B takes over. The dump is restored as docs/postgresql.md
says, with `wade restored` for B. Neither the thief's token nor the old password may work.

CONTROL=1 has no takeover.
"""

from _dumps import Database
from _moving import CONTROL, NO_RATE_LIMITS, must, postgres
from case import expect, run
from world import User, succeeded


def proof(password):
    return {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "ada"}, "password": password}


async def log_in(home, password):
    session = succeeded(await home.client("POST", "/v3/login", proof(password)), "a login")
    return User(home, session["user_id"], session["access_token"], "good.test")


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        home = await world.server(top=f'{NO_RATE_LIMITS}storage.url = "{database.url}"\nmedia.dir = "{world.folder}/media"')
        a = home.config.read_text()
        b = a if CONTROL else a.replace(str(home.data), str(world.folder / "b"))
        first = must(home, "users", "create", "ada").split()[-1]
        ada, thief = await log_in(home, first), await log_in(home, first)
        database.dump()
        await ada.must("POST", "/account/password", {"new_password": "a second password", "auth": proof(first)})
        await home.stop()
        home.config.write_text(b)
        await home.start()
        await home.stop()
        database.restore()
        must(home, "restored")
        home.config.write_text(a)
        await home.start()
        token, old = (await thief.call("GET", "/account/whoami")).status, (await home.client("POST", "/v3/login", proof(first))).status
        await home.stop()
        expect((token, old) == (401, 403), f"the thief's token gives {token}, and the old password {old}")


run(story)
