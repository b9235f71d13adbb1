"""Users act at once after a join (`join`). Here the plain resident is slow with the state, and Alice invites a friend."""

import asyncio

from case import expect, run
from events import escape
from world import HostedRoom, succeeded


async def story(world):
    home, resident, friend = await world.server(), world.peer("resident.good.test"), world.peer("friend.shady.test")
    alice, room, is_ready = await home.user("alice"), HostedRoom(resident, "club"), asyncio.Event()

    def slow(route):
        async def answer(*call):
            await is_ready.wait()
            return route(*call)
        return answer

    room.route("state_ids", slow(room.state_ids))
    room.route("state", slow(room.full_state))
    succeeded(await alice.try_join(room.id, resident.name), "the join")
    await alice.say(room.id, "Hello")

    answer = await alice.call("POST", f"/rooms/{escape(room.id)}/invite", {"user_id": friend.user}, seconds=10)
    is_ready.set()
    await alice.invite(room.id, friend.user)
    expect(answer.status == 200, "the invite waited for full state")


run(story)
