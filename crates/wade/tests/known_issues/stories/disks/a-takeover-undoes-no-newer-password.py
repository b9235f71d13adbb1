"""A takeover undoes no newer password.

CONTROL=1 loses no commit.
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
        b = a.replace(str(home.data), str(world.folder / "b"))
        first = must(home, "users", "create", "ada").split()[-1]
        ada = await log_in(home, first)
        database.dump()
        await ada.must("POST", "/account/password", {"new_password": "a second password", "auth": proof(first)})
        await home.stop()
        if not CONTROL:
            database.restore()
        home.config.write_text(b)
        await home.start()
        await ada.must("POST", "/account/password", {"new_password": "a third password", "auth": proof("a second password" if CONTROL else first)})
        await home.stop()
        home.config.write_text(a)
        await home.start()
        second, third = [(await home.client("POST", "/v3/login", proof(f"a {it} password"))).status for it in ("second", "third")]
        await home.stop()
        expect((second, third) == (403, 200), f"after the takeover the newest password gives {third}, and the one before it {second}")


run(story)
