"""Peers learn which devices a user has, also after an old disk.

Alice adds a device, and then her server starts on a copy from before that. No event and no token is from the lost time.
"""

import os
import shutil

from case import expect, run
from events import b64
from world import User, need, succeeded, until


async def story(world):
    home, away = await world.server("wade.home.test"), await world.server("wade.away.test")
    password = os.urandom(12).hex()
    wish = {"username": "alice", "password": password, "auth": {"type": "m.login.dummy"}}
    account = succeeded(await home.client("POST", "/v3/register", wish), "registering")
    alice, bob = User(home, account["user_id"], account["access_token"], "good.test"), await away.user("bob")
    encryption = {"type": "m.room.encryption", "state_key": "", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
    room = await alice.create_room("public_chat", initial_state=[encryption])
    succeeded(await bob.try_join(room, home.name), "Bob's join")
    await bob.state(room)
    await home.stop()
    shutil.copytree(home.data, world.folder / "old")
    await home.start()

    wish = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "alice"}, "password": password, "device_id": "LOST"}
    lost = User(home, alice.id, succeeded(await home.client("POST", "/v3/login", wish), "the login")["access_token"], "good.test")
    keys = {"user_id": alice.id, "device_id": "LOST", "algorithms": ["m.megolm.v1.aes-sha2"],
            "keys": {"ed25519:LOST": b64(os.urandom(32))}, "signatures": {}}
    await lost.must("POST", "/keys/upload", {"device_keys": keys})

    async def is_listed():
        answer = await bob.must("POST", "/keys/query", {"device_keys": {alice.id: []}})
        return "LOST" in answer["device_keys"].get(alice.id, {})

    async def is_gone():
        return not await is_listed()

    need(await until(is_listed, 30), "Bob never saw the device")
    # An update that is still on its way would end the copy that Bob's server keeps.
    need(not await until(is_gone, 8, 0.5), "Bob lost sight of the device")
    home.kill()
    need(await is_listed(), "Bob's server keeps no copy")
    shutil.rmtree(home.data)
    home.lose_ledger()
    shutil.copytree(world.folder / "old", home.data)
    await home.start()

    said = await alice.say(room, "Hello")
    need(await until(lambda: bob.sees(room, said), 30), "the servers did not meet again")
    expect(await until(is_gone, 15, 0.5), "Bob goes on encrypting for a device that no longer exists")


run(story)
