"""An operator who misspells a spammer's name is told that there is no such user."""

import asyncio

from case import expect, run
from world import need


async def story(world):
    home = await world.server()
    eve = await home.user("eve")
    await eve.say(await eve.create_room("public_chat"), "Spam")
    misspelt, right = [await asyncio.to_thread(home.command("users", "redact", name).wait) for name in ("evw", "eve")]
    need(right == 0, f"the command failed: {home.last_words()}")
    expect(misspelt != 0, "redacting a user who does not exist reports success")


run(story)
