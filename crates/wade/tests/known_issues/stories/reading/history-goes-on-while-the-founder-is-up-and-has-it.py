"""Nine servers joined a room late, and their users never scrolled back. A tenth joins through one of them and
scrolls. The founder's server is up and has everything, yet the scroll ends, without `end`, before the old messages.
Servers are drawn by lot, so the story has eight rooms. CONTROL=1: the join also names the founder's server."""

import asyncio

from _mesh import CONTROL, join, scroll, texts
from case import expect, run
from world import need, until

OLD = 1100


async def story(world):
    founder, *latecomers, newcomer = [
        await (await world.server(f"wade.{domain}.test", top="limits.rate_limits = false")).user("someone")
        for domain in ("home", *(f"w{n}" for n in range(1, 10)), "away")]

    async def one_room():
        room = await founder.create_room("public_chat")
        for n in range(OLD):
            await founder.say(room, f"old {n}")
        for user in latecomers:
            await join(user, room, founder.server)
        said = await founder.say(room, "hello")
        for user in latecomers:
            need(await until(lambda: user.sees(room, said), 20), f"{user.id} did not get a message")
        await asyncio.sleep(3)
        await join(newcomer, room, latecomers[-1].server, *[founder.server] * CONTROL)
        await asyncio.sleep(3)
        events, has_ended = await scroll(newcomer, room)
        need(has_ended, "the scroll had no end")
        return sum(text.startswith("old") for text in texts(events))

    counts = await asyncio.gather(*(one_room() for _ in range(8)))
    expect(min(counts) == OLD, f"of {OLD} old messages in each room, scrolls to the end of history gave {counts}")


run(story)
