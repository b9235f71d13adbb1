"""Bob joins through Alice's server on events that only it has, and speaks. It dies before it has told the state.
He is put out, and joins again through Synapse. Sam must get both what he said before that and what he says afterwards.

Cause: Synapse takes the first message only with the state before the lost join, and nobody knows that."""

import asyncio

from aiohttp import web

from _mesh import Proxied, join
from case import expect, run
from world import need, succeeded, until


class OnlyTheJoin(Proxied):
    async def meddle(self, source, target, request):
        is_needed = any(part in request.path for part in ("_join", "/key/", "/version", "/query"))
        if (source, target) == ("away.test", "home.test") and not is_needed:
            return web.Response(status=502)


async def story(world):
    mesh = OnlyTheJoin(world)
    home, away, synapse = await asyncio.gather(mesh.wade("home"), mesh.wade("away", federation="rejoin_after_s = 2"), mesh.synapse())
    alice, bob, sam = await home.user("alice"), await away.user("bob"), await synapse.user("sam")
    room = await alice.create_room("public_chat")
    await join(sam, room, home)
    mesh.cut(synapse, home, away)
    for n in range(30):
        await alice.say(room, f"Lost {n}")
    succeeded(await bob.try_join(room, home.name), "Bob's join")
    before = await bob.say(room, "Is anybody there?")
    home.kill()
    mesh.heal()

    async def is_out():
        return room not in await bob.rooms()

    need(await until(is_out, 120), "Bob stayed joined only at home")
    await join(bob, room, synapse)
    after = await bob.say(room, "Here I am")
    expect(await until(lambda: sam.sees(room, after), 60), "the new join is unheard")
    expect(await until(lambda: sam.sees(room, before), 5), "Sam lacks the message under the lost join")


run(story)
