"""A start on an old copy costs a newer backup nothing.

The server starts once on Monday's snapshot. The operator then restores Tuesday's backup, which lacks nothing.
CONTROL=1 does not start on the snapshot.
"""

import shutil

from _net import CONTROL, backup, command
from _real import PASSWORD, account
from case import expect, run
from world import CLIENT_PORT, User, succeeded
from events import canonical


async def story(world):
    home = await world.server(top="limits.rate_limits = false")

    async def log_in(name):
        wish = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": name}, "password": PASSWORD, "device_id": "FIXED"}
        made = succeeded(await home.client("POST", "/v3/login", wish), "a login")
        return User(home, made["user_id"], made["access_token"], "good.test")

    ada, _, admin = [await account(home, name) for name in ("ada", "bot", "admin")]
    await command(home, "users", "promote", "admin")
    await home.stop()
    monday = shutil.copytree(home.data, world.folder / "monday")
    await home.start()

    await (await log_in("bot")).must("POST", "/logout", {})
    bot = await log_in("bot")
    await admin.must("PUT", "/sendToDevice/m.room_key/1", {"messages": {bot.id: {"FIXED": {"key": "precious"}}}})
    await command(home, "users", "deactivate", "ada")
    succeeded(await world.http("good.test", "PUT", f"http://{home.address}:{CLIENT_PORT}/_synapse/admin/v2/users/{ada.id}",
                               canonical({"deactivated": False, "password": PASSWORD}), {"Authorization": f"Bearer {admin.token}"}), "reactivating")
    ada = await log_in("ada")
    await ada.must("POST", "/room_keys/version", {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"public_key": "abc"}})
    tuesday = await backup(home)
    await home.stop()

    shutil.rmtree(home.data)
    shutil.copytree(monday, home.data)
    if not CONTROL:
        await home.start()
        await home.stop()
    shutil.rmtree(home.data)
    await command(home, "restore", tuesday)
    await home.start()

    lost = []
    if (await bot.call("GET", "/account/whoami")).status != 200:
        lost.append("the bot's session")
        bot = await log_in("bot")
    if "precious" not in str(await bot.must("GET", "/sync")):
        lost.append("its to-device message")
    if (await (await log_in("ada")).call("GET", "/room_keys/version")).status != 200:
        lost.append("ada's key backup")
    expect(not lost, f"the restore deleted what the backup had: {', '.join(lost)}")


run(story)
