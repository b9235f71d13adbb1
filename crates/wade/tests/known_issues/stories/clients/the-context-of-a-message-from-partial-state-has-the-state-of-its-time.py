"""Ada speaks during partial state. Afterwards `/context` of her message must have no later topic or member."""

import asyncio

from _access import CONTROL
from _mesh import Proxied, join, learns, put_state
from case import expect, run
from events import escape
from world import succeeded


class Slow(Proxied):
    async def meddle(self, source, target, request):
        if "/state" in request.path:
            await asyncio.sleep(3)


async def story(world):
    mesh = Slow(world)
    home, away = [await mesh.wade(it, federation="extensions = false") for it in ("home", "away")]
    ada, bob, carol = await home.user("ada"), await away.user("bob"), await away.user("carol")
    room = await bob.create_room("public_chat", name="named", topic="then")
    succeeded(await ada.try_join(room, away.name), "the join")
    if CONTROL:
        await ada.state(room)
    said = await ada.say(room, "hello")
    await ada.say(room, "anybody here?")
    await ada.state(room)
    await put_state(bob, room, "m.room.topic", {"topic": "later"})
    await join(carol, room)
    await learns(ada, room, carol, "join")
    state = (await ada.must("GET", f"/rooms/{escape(room)}/context/{escape(said)}?limit=0"))["state"]
    later = [it["content"] for it in state if it["content"].get("topic") == "later" or it["state_key"] == carol.id]
    expect(not later, f"the state at her first message has {later}")


run(story)
