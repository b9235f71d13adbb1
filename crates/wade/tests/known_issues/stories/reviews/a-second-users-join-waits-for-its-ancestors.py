"""A join returns once the resident has taken it (`join`).

Bob joins soon after Alice, through the same resident. His join follows events that we lack, and the resident is slow to serve those.
"""

import asyncio

from case import expect, run
from events import MEMBER
from world import HostedRoom, need, succeeded


async def story(world):
    home, resident, other = await world.server(), world.peer("resident.good.test"), world.peer("other.shady.test")
    alice, bob, room = await home.user("alice"), await home.user("bob"), HostedRoom(resident, "club")
    is_ready = asyncio.Event()

    def slow(route):
        async def answer(*call):
            await is_ready.wait()
            return route(*call)
        return answer

    room.route("state_ids", slow(room.state_ids))
    room.route("state", slow(room.full_state))
    succeeded(await alice.try_join(room.id, resident.name), "Alice's join")
    room.append(room.joins[0])
    room.add(other, MEMBER, {"membership": "join"}, other.user)
    room.add(resident, "m.room.power_levels", {"users": {resident.user: 100, other.user: 50}})
    for piece in ("/v1/event/", "/get_missing_events/"):
        resident.routes[piece] = slow(resident.routes[piece])

    answer = await bob.try_join(room.id, resident.name, seconds=15)
    need(len(room.joins) > 1, "the resident was not asked")
    expect(answer.status == 200, "a join that the resident had taken waited for its ancestors")


run(story)
