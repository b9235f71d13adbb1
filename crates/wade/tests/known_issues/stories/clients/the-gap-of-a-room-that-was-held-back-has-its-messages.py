"""Ada's client does not load members lazily, so her new room is held back while its token moves on.
The room's first sync and the gap before it must have all that she said. In the control the state is full at once.
"""

import asyncio

from _mesh import CONTROL, Proxied, join, scroll, sync, texts
from case import expect, run
from world import need, succeeded, until


class Held(Proxied):
    def __init__(self, world):
        super().__init__(world)
        self.released = asyncio.Event()

    async def meddle(self, source, target, request):
        if "/state" in request.path and not CONTROL:
            await self.released.wait()


async def story(world):
    mesh = Held(world)
    home, away = [await mesh.wade(it, federation="extensions = false") for it in ("home", "away")]
    ada, bob, carol = await home.user("ada"), await away.user("bob"), await away.user("carol")
    room = await bob.create_room("public_chat", name="named")
    await join(carol, room)
    for n in range(30):
        await bob.say(room, str(n))
    since = (await sync(ada, lazy=False))["next_batch"]
    succeeded(await ada.try_join(room, away.name), "the join")
    if CONTROL:
        await ada.state(room)
    said = [f"message {n}" for n in range(8)]
    for words in said:
        await ada.say(room, words)

    async def next_timeline():
        nonlocal since
        answer = await sync(ada, since, lazy=False, limit=3)
        if entry := answer.get("rooms", {}).get("join", {}).get(room):
            return entry["timeline"]
        since = answer["next_batch"]
    need(CONTROL or not await next_timeline(), "the room was not held back")
    mesh.released.set()
    need(timeline := await until(next_timeline, 60), "the room never came")
    gap = (await scroll(ada, room, timeline["prev_batch"], since))[0] if timeline.get("limited") else []
    shown = set(said) & set(texts(gap + timeline["events"]))
    expect(shown == set(said), f"the sync and its gap have {len(shown)} of {len(said)} messages")


run(story)
