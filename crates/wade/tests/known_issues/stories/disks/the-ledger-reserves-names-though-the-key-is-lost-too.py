"""The ledger reserves names though the signing key is lost with the data folder.

CONTROL=1 keeps the key.
"""

import shutil

from _net import CONTROL
from case import expect, run
from world import User, succeeded, until


async def story(world):
    home, away = await world.server(), await world.server("wade.away.test")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await bob.create_room("private_chat", invite=[ada.id])
    succeeded(await ada.try_join(room, away.name), "her join")
    secret = await bob.say(room, "For Ada only")
    (key, public), = (await home.federation("GET", "/_matrix/key/v2/server")).body["verify_keys"].items()
    await home.stop()
    private = (home.data / "signing.key").read_text()
    shutil.rmtree(home.data)
    home.data.mkdir()
    if CONTROL:
        (home.data / "signing.key").write_text(private)
    else:
        home.config.write_text(home.config.read_text() + f'old_keys = {{ "{key}" = "{public["key"]}" }}\n')
    await home.start()
    made = await home.client("POST", "/v3/register", {"username": "ada", "password": "a stranger's password", "auth": {"type": "m.login.dummy"}})
    if made.status == 200:
        stranger = User(home, ada.id, made.body["access_token"], "good.test")
        await stranger.try_join(room, away.name)
        reads = await until(lambda: stranger.sees(room, secret), 10)
        expect(False, f"a stranger has registered her name{', and reads her private room' if reads else ''}")
    expect(made.body.get("errcode") == "M_USER_IN_USE", f"the name was refused for another reason: {made.body}")


run(story)
