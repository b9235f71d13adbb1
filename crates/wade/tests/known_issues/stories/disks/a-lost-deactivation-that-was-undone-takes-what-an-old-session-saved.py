"""docs/disks.md, The ledger: nothing is redone over a newer change.

Through process A, Ada is deactivated and reactivated. The database loses both, and B runs on it. There her old session makes a
key backup. It must outlast the takeover by A. CONTROL=1 has no deactivation.
"""

from _dumps import Database
from _moving import CONTROL, NO_RATE_LIMITS, must, postgres
from _real import PASSWORD, account
from case import expect, run
from events import canonical
from world import CLIENT_PORT, User, succeeded


def proof(password):
    return {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "ada"}, "password": password}


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        home = await world.server(top=f'{NO_RATE_LIMITS}storage.url = "{database.url}"\nmedia.dir = "{world.folder}/media"')
        a = home.config.read_text()
        ada, admin = await account(home, "ada"), await account(home, "admin")
        must(home, "users", "promote", "admin")
        database.dump()
        if not CONTROL:
            must(home, "users", "deactivate", "ada")
            succeeded(await world.http("good.test", "PUT", f"http://{home.address}:{CLIENT_PORT}/_synapse/admin/v2/users/{ada.id}",
                                       canonical({"deactivated": False, "password": PASSWORD}), {"Authorization": f"Bearer {admin.token}"}), "reactivating")
        await home.stop()
        database.restore()
        home.config.write_text(a.replace(str(home.data), str(world.folder / "b")))
        await home.start()
        await ada.must("POST", "/room_keys/version", {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"public_key": "abc"}})
        await home.stop()
        home.config.write_text(a)
        await home.start()
        ada = User(home, ada.id, succeeded(await home.client("POST", "/v3/login", proof(PASSWORD)), "a login")["access_token"], "good.test")
        keys = await ada.call("GET", "/room_keys/version")
        await home.stop()
        expect(keys.status == 200, f"the newer key backup gives {keys.status}")


run(story)
