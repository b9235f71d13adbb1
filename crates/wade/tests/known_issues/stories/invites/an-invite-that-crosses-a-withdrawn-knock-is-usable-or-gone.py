"""Alice accepts Bob's knock just as he takes it back. His sync must show the invite only if the room has it.

CONTROL=1: she invites him after he has taken the knock back.
"""

import asyncio

from _mesh import CONTROL, Proxied, act, learns, membership, setting, sync
from case import expect, run
from events import JOIN_RULES, escape
from world import until


class SlowInvite(Proxied):
    async def meddle(self, source, target, request):
        if "/invite/" in request.path:
            self.is_under_way.set()
            await self.may_pass.wait()


async def story(world):
    mesh = SlowInvite(world)
    mesh.is_under_way, mesh.may_pass = asyncio.Event(), asyncio.Event()
    home, away = await mesh.wade("home"), await mesh.wade("away")
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("private_chat", initial_state=[setting(JOIN_RULES, join_rule="knock")])
    await bob.must("POST", f"/knock/{escape(room)}?via={home.name}", {})
    invite = alice.invite(room, bob.id)
    if not CONTROL:
        invite = asyncio.create_task(invite)
        await mesh.is_under_way.wait()
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    mesh.may_pass.set()
    await invite
    await alice.say(room, "welcome")

    async def agree():
        is_shown = room in (await sync(bob)).get("rooms", {}).get("invite", {})
        return is_shown == (await membership(alice, room, bob) == "invite")

    if not await until(agree, 30):
        now = await membership(alice, room, bob)
        expect(False, f"Bob's sync has an invite, the room has him as `{now}`, and his join gives {(await bob.try_join(room)).status}")


run(story)
