"""Bob asks once to join, through two residents. The first takes the join and answers slowly, and a moderator kicks him meanwhile.
He must stay out. The second resident is asked only once it has the kick, since no joiner can know of one that crosses its join.

CONTROL=1: only one resident is named.
"""

import asyncio

from _mesh import CONTROL, Proxied, act, join, learns, membership, scroll
from aiohttp import web
from case import expect, run
from world import need, until


class SlowAnswer(Proxied):
    is_slow, kick_has_spread = False, asyncio.Event()

    async def meddle(self, source, target, request):
        if self.is_slow and (source, target) == ("away.test", "home.test") and "/send_join/" in request.path:
            request["delay"] = 3
        if self.is_slow and (source, target) == ("away.test", "w2.test") and "/make_join/" in request.path:
            await self.kick_has_spread.wait()


prepare = web.StreamResponse.prepare


async def prepare_late(answer, request):
    await asyncio.sleep(request.pop("delay", 0))
    return await prepare(answer, request)


async def story(world):
    web.StreamResponse.prepare, mesh = prepare_late, SlowAnswer(world)
    home, away, third = [await mesh.wade(name) for name in ("home", "away", "w2")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("public_chat")
    await join(carol, room, home)
    await asyncio.sleep(2)
    mesh.is_slow = True
    asked = asyncio.create_task(bob.try_join(room, home.name, *([] if CONTROL else [third.name])))

    async def is_in():
        return await membership(alice, room, bob) == "join"

    need(await until(is_in, 10, 0.02), "the first join was not taken")
    await act(alice, room, "kick", bob)
    await learns(carol, room, bob, "leave")
    mesh.kick_has_spread.set()
    answer = await asked
    await asyncio.sleep(15)
    line = [it["content"]["membership"] for it in (await scroll(alice, room))[0][::-1] if it.get("state_key") == bob.id]
    expect(not await is_in(), f"one request to join ({answer.status}) undid the kick that followed it: {line}")


run(story)
