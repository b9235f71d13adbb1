"""Alice accepts Bob's knock just as he takes it back, and his `send_leave` fails once. His sync and the room must agree (Q2, Q24).

Cause: the invite is not recorded since it would lose to the leave, and the leave is not sent again since it would end an invite.
CONTROL=1: no request fails.
"""

import asyncio

from aiohttp import web

from _mesh import CONTROL, Proxied, act, membership, setting, sync
from case import expect, run
from events import JOIN_RULES, escape
from world import until


class LostLeave(Proxied):
    has_failed = CONTROL

    async def meddle(self, source, target, request):
        if "/invite/" in request.path:
            self.is_under_way.set()
            await self.may_pass.wait()
        elif "/send_leave/" in request.path and not self.has_failed:
            return web.Response(status=502)


async def story(world):
    mesh = LostLeave(world)
    mesh.is_under_way, mesh.may_pass = asyncio.Event(), asyncio.Event()
    home, away = await mesh.wade("home"), await mesh.wade("away")
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("private_chat", initial_state=[setting(JOIN_RULES, join_rule="knock")])
    await bob.must("POST", f"/knock/{escape(room)}?via={home.name}", {})
    invite = asyncio.create_task(alice.invite(room, bob.id))
    await mesh.is_under_way.wait()
    await act(bob, room, "leave")
    mesh.may_pass.set()
    await invite
    mesh.has_failed = True

    async def is_shown():
        return room in (await sync(bob)).get("rooms", {}).get("invite", {})

    async def agree():
        return await is_shown() == (await membership(alice, room, bob) == "invite")

    expect(await until(agree, 20), f"the room has Bob as `{await membership(alice, room, bob)}`, and his sync has an invite: {await is_shown()}")


run(story)
