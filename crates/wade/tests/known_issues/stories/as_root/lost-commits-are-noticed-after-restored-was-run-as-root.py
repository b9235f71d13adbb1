"""The server has a user of its own, and root runs `wade restored`. Later the database loses commits while the server is down.
CONTROL=1 runs the command as the server's user. This needs root."""

import shutil
import subprocess

from _dumps import Database
from _moving import CONTROL, NO_RATE_LIMITS, must, postgres
from case import expect, run
from world import need


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        home = await world.server(top=f'{NO_RATE_LIMITS}storage.url = "{database.url}"')
        alice, bob = await home.user("alice"), await home.user("bob")
        device = (await alice.must("GET", "/account/whoami"))["device_id"]
        await home.stop()
        database.dump()

        def as_its_user(verb):
            with home.log.open("a") as log:
                return subprocess.Popen([world.binary, verb, "--config", home.config], stdout=log, stderr=log, user="nobody", cwd="/")

        home.command = as_its_user
        shutil.rmtree(home.data)
        home.data.mkdir(0o700)
        shutil.chown(home.data, "nobody")
        database.restore()
        if CONTROL:
            need(as_its_user("restored").wait() == 0, home.last_words())
        else:
            must(home, "restored")
        await home.start()

        async def claim():
            wish = {"one_time_keys": {alice.id: {device: "signed_curve25519"}}}
            return list((await bob.must("POST", "/keys/claim", wish))["one_time_keys"].get(alice.id, {}).get(device, {}))

        await alice.must("POST", "/keys/upload", {"one_time_keys": {"signed_curve25519:only": {"key": "a", "signatures": {}}}})
        database.dump("replica")
        first = await claim()
        need(first, "no key was handed out")
        await alice.say(await alice.create_room("private_chat"), "this commit is lost too")
        await home.stop()
        database.restore("replica")
        await home.start()
        second, has_noticed = await claim(), "has lost commits" in home.log.read_text()
        expect(has_noticed and not second, f"the loss was noticed: {has_noticed}; the claims gave {first} and then {second}")


run(story)
