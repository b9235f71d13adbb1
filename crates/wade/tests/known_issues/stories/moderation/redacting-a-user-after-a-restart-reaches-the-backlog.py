"""`wade users redact` after a plain restart reaches what was sent meanwhile.

The peer can be asked throughout. Only its own calls are refused, which stands for its pause between retries.
CONTROL=1 has a user speak first.
"""

import asyncio

from _net import CONTROL, Net, at, command
from _operating import wade
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    net = Net(world, 2)
    home, away = await net.start(lambda _: {"federation": "catch_up_wait_ms = 10000"})
    ada, eve = await home.user("ada"), await away.user("eve")
    await command(home, "users", "promote", "ada")
    room = await ada.create_room("public_chat")
    succeeded(await eve.try_join(room, home.name), "her join")
    await eve.state(room)
    await home.stop()
    spam = await eve.say(room, "spam")
    mend = net.cut([away], both_ways=False)
    await home.start()
    if CONTROL:
        await ada.say(room, "Back")
        need(await until(lambda: ada.sees(room, spam), 20), "the peer is not in reach")
    status, said = await asyncio.to_thread(wade, home, "users", "redact", eve.id)
    mend()
    need(await until(lambda: ada.sees(room, spam), 20), "the message did not come")
    content = (await ada.must("GET", at(room, f"/event/{escape(spam)}")))["content"]
    expect(status != 0 or not content, f"the spam stays, though the command succeeded with {said.strip()!r}")


run(story)
