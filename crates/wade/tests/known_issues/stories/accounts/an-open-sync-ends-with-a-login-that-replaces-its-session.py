"""A request that was open when its token ended tells nothing from after that.
A thief keeps a sync open. Ada logs in again as the same device, which ends the stolen token, changes her password, and speaks."""

import asyncio
import json

from _access import CONTROL, login, password_of, register
from case import expect, run
from events import escape
from world import need


async def story(world):
    home = await world.server()
    stolen = await register(home, "ada", device_id="LAPTOP")
    room = await stolen.create_room("private_chat")
    since = (await stolen.must("GET", "/sync"))["next_batch"]
    spying = asyncio.create_task(stolen.call("GET", f"/sync?timeout=20000&since={escape(since)}"))
    await asyncio.sleep(1)

    ada = await login(home, "ada", device_id="OTHER" if CONTROL else "LAPTOP")
    await ada.must("POST", "/account/password", {"new_password": "another long password", "auth": password_of("ada")})
    need((await stolen.call("GET", "/account/whoami")).status == 401, "the stolen token still works")
    await asyncio.sleep(2)
    await ada.say(room, "the new secret")
    answer = await spying
    expect("the new secret" not in json.dumps(answer.body),
           f"2 s after the token had begun to get 401, its open sync answered {answer.status} with her new message")


run(story)
