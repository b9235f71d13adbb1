"""A member without power cannot put our user out.

It has denied Alice's join from the start. The founder's server confirms the join for longer than a join is watched, and then goes down.
"""

import asyncio

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER
from world import need, refusal, succeeded, until


async def story(world):
    home = await world.server(federation="rejoin_after_s = 1")
    hub, liar = world.peer("hub.good.test"), world.peer("liar.evil.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(liar, MEMBER, {"membership": "join"}, liar.user)
    liar.routes["/make_join/"] = lambda *_: refusal(403, "M_FORBIDDEN")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    def denials():
        return sum("/state_ids/" in request.path for request in liar.heard)

    async def is_out():
        return room.id not in await alice.rooms()

    # A join is watched for 15 s. The first round after that is over once the second has begun.
    await asyncio.sleep(16)
    before = denials()
    need(await until(lambda: denials() >= before + 2, 90), "the member was not asked again")
    hub.routes = {"/": lambda *_: refusal(502, "M_UNKNOWN")}

    expect(not await until(is_out, 45), "a member's denial made a settled user leave")


run(story)
