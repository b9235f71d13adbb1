"""An age counts from when the event was received, and things go at most a quarter of the shortest age late.

Messages are kept for 32 s. The server is stopped just after Alice's message, and is down for longer than that.
CONTROL=1 leaves it running.
"""

import asyncio

from _moving import CONTROL
from case import expect, run


async def story(world):
    home = await world.server(top='retention.messages_for = "32s"')
    alice = await home.user("alice")
    room = await alice.create_room("private_chat")
    said = await alice.say(room, "soon gone")
    if not CONTROL:
        await home.stop()
    await asyncio.sleep(35)
    if not CONTROL:
        await home.start()
    await asyncio.sleep(25)
    expect(not await alice.sees(room, said), "a message that is kept for 32 s is shown at 60 s, though the server has been back for 25 s")


run(story)
