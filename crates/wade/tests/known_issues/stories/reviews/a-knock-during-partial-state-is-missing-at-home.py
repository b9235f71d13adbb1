"""A full state has what our own users have done. Bob knocks just after Alice's join, through a plain resident.

Like Synapse, it does not send a server its own event back. Here it tells its heads to nobody, which would mend the state later.
"""

import asyncio

from case import expect, run
from events import MEMBER, escape
from world import HostedRoom, need, refusal, succeeded, until


async def story(world):
    home, resident = await world.server(), world.peer("resident.good.test")
    alice, bob = await home.user("alice"), await home.user("bob")
    room, is_ready = HostedRoom(resident, "club", "knock"), asyncio.Event()
    room.add(resident, MEMBER, {"membership": "invite"}, alice.id)

    def slow(route):
        async def answer(*call):
            await is_ready.wait()
            return route(*call)
        return answer

    def make_knock(request, _):
        offer = room.draft(request, "join")
        offer["event"]["content"] = {"membership": "knock"}
        return offer

    def send_knock(_, knock):
        room.append(knock)
        return {"knock_room_state": []}

    for verb, route in (("state_ids", slow(room.state_ids)), ("state", slow(room.full_state)),
                        ("make_knock", make_knock), ("send_knock", send_knock)):
        room.route(verb, route)
    succeeded(await alice.try_join(room.id, resident.name), "the join")
    room.append(room.joins[0])
    room.route("make_join", lambda *_: refusal(403, "M_FORBIDDEN"))
    await bob.must("POST", f"/knock/{escape(room.id)}?via={escape(resident.name)}&server_name={escape(resident.name)}", {})
    is_ready.set()

    async def has(user):
        answer = await alice.call("GET", f"/rooms/{escape(room.id)}/members", seconds=5)
        return any(event["state_key"] == user for event in answer.body.get("chunk", ()))

    need(await until(lambda: has(resident.user), 60), "the room did not turn full")
    expect(await until(lambda: has(bob.id), 3), "our full state lacks our own user's knock")


run(story)
