"""During partial state, Dan's join crosses Bob's message. `/members` at the token of a sync that showed both must have Dan."""

import asyncio
import json

from _access import CONTROL
from _mesh import Proxied, join, learns, sync
from case import expect, run
from events import escape
from world import need, succeeded, until


class Held(Proxied):
    holds_state = False

    async def meddle(self, source, target, request):
        while self.holds_state and source == "home.test" and "/state" in request.path:
            await asyncio.sleep(0.02)


async def members_at(user, room, token):
    members = await user.must("GET", f"/rooms/{escape(room)}/members?at={escape(token)}")
    return {it["state_key"]: it["content"].get("membership") for it in members["chunk"]}


async def story(world):
    mesh = Held(world)
    home = await mesh.wade("home")
    away, third = [await mesh.wade(it, federation="extensions = false") for it in ("away", "w1")]
    ada, bob, carol, dan = await home.user("ada"), await away.user("bob"), await third.user("carol"), await third.user("dan")
    room = await bob.create_room("public_chat", name="named")
    await join(carol, room, away)
    for n in range(30):
        await bob.say(room, str(n))
    mesh.holds_state = not CONTROL
    succeeded(await ada.try_join(room, away.name), "the join")
    if CONTROL:
        await ada.state(room)
    await learns(carol, room, ada, "join")
    mesh.cut(away, third)
    joined = (await join(dan, room))["m.room.member", dan.id]["event_id"]
    need(await until(lambda: ada.sees(room, joined), 10), "Dan's join did not come")
    crossing = await bob.say(room, "meanwhile")
    need(await until(lambda: ada.sees(room, crossing), 10), "Bob was not heard")
    mesh.heal()
    answer = await sync(ada)
    need(joined in json.dumps(answer), "her sync lacks the join")
    await ada.say(room, "hello")
    mesh.holds_state = False
    then, now = await members_at(ada, room, answer["next_batch"]), await members_at(ada, room, "")
    expect(then == now, f"nobody has come or gone since her token, yet the members at it are {then}, and without it {now}")


run(story)
