"""While the state is partial, Ada asks for the presence of a member whom the resident has omitted.
She must not be told that they share no room. In the control she asks at full state.
"""

import asyncio

from _chat import CONTROL
from _mesh import Proxied, join, sync
from case import expect, run
from events import escape
from world import succeeded


class Slow(Proxied):
    async def meddle(self, source, target, request):
        if "/state" in request.path and not CONTROL:
            await asyncio.sleep(25)


async def story(world):
    mesh = Slow(world)
    home, away = [await mesh.wade(it, top="presence.enabled = true", federation="extensions = false") for it in ("home", "away")]
    ada, bob, carol = await home.user("ada"), await away.user("bob"), await away.user("carol")
    room = await bob.create_room("public_chat", name="named")
    await join(carol, room)
    for n in range(30):
        await bob.say(room, str(n))
    succeeded(await ada.try_join(room, away.name), "the join")
    if CONTROL:
        await ada.state(room)
    since = (await sync(ada))["next_batch"]
    await sync(carol)
    await asyncio.sleep(1)
    in_sync = carol.id in [it["sender"] for it in (await sync(ada, since)).get("presence", {}).get("events", [])]
    answer = await ada.call("GET", f"/presence/{escape(carol.id)}/status", seconds=70)
    expect(answer.status in (200, 503), f"{answer.status} {answer.body}; her sync has Carol's presence: {in_sync}")


run(story)
