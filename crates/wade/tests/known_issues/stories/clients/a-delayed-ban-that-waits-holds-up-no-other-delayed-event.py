"""A moderator's delayed ban of an omitted member waits for full state. The later event that takes her out of a call must not."""

import asyncio

from _access import CONTROL
from _mesh import Proxied, join
from case import expect, run
from events import escape
from world import succeeded, until


class Slow(Proxied):
    async def meddle(self, source, target, request):
        if "/state" in request.path:
            await asyncio.sleep(100)


async def story(world):
    mesh = Slow(world)
    home, away = [await mesh.wade(it, federation="extensions = false") for it in ("home", "away")]
    ada, bob, carol = await home.user("ada"), await away.user("bob"), await away.user("carol")
    room = await bob.create_room("public_chat", name="named", power_level_content_override={"users": {ada.id: 50}})
    await join(carol, room)
    for n in range(30):
        await bob.say(room, str(n))
    succeeded(await ada.try_join(room, away.name), "the join")
    path, delay = f"/rooms/{escape(room)}/state", "?org.matrix.msc4140.delay="
    await ada.must("PUT", f"{path}/m.call.member/x", {"in": "the call"})
    if not CONTROL:
        await ada.must("PUT", f"{path}/m.room.member/{escape(carol.id)}{delay}500", {"membership": "ban"})
    await ada.must("PUT", f"{path}/m.call.member/x{delay}1000", {})

    async def has_left():
        return await ada.must("GET", f"{path}/m.call.member/x") == {}

    expect(await until(has_left, 70), "an event that was due after 1 s is not sent after 70 s")


run(story)
