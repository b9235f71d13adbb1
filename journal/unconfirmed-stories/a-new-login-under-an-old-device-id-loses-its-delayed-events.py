"""A bot schedules a message, logs out, logs in under the same device ID, and schedules another, counting its transaction IDs
from the start. CONTROL=1: under another device ID."""

import asyncio

from _rooms import CONTROL, Friends, account, path, scroll, texts
from _real import PASSWORD
from case import expect, run
from world import succeeded


async def story(world):
    home = await Friends(world).wade("home")
    bot = await account(home, "bot")
    room = await bot.create_room("private_chat")
    for text, device in (("first", "D"), ("second", "E" if CONTROL else "D")):
        await bot.must("POST", "/logout", {})
        login = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "bot"}, "password": PASSWORD, "device_id": device}
        bot.token = succeeded(await home.client("POST", "/v3/login", login), "login")["access_token"]
        await bot.must("PUT", path(room, "send", "m.room.message", "1") + "?org.matrix.msc4140.delay=200", {"msgtype": "m.text", "body": text})
        await asyncio.sleep(3)
    sent = texts(await scroll(bot, room))
    expect(sent == ["second", "first"], f"both got 200, and the room has {sent}")


run(story, 60)
