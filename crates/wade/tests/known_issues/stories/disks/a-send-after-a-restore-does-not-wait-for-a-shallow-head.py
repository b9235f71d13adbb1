"""Users send at once after a join (`join`). Here every peer answers promptly, and one's head is shallower than the join."""

import asyncio

from _restored import a_return_after_a_restore
from case import expect, run


async def story(world):
    _, say = await a_return_after_a_restore(world, said_beside=3)
    try:
        await asyncio.wait_for(say("Two"), 5)
    except asyncio.TimeoutError:
        expect(False, "the send after the restore waited for the shallow head")


run(story)
