"""A user does not stay joined at home to a room that does not count them (`saved`).

The resident takes the join and dies with it, and with the event before it. The other member has heard of neither, and would
let the user in. Alice named it in her join, and Bob did not.
"""

from case import expect, run
from events import MEMBER
from world import HostedRoom, need, refusal, succeeded, until


async def is_put_right(world, home, name, names_the_member):
    resident, member = world.peer(f"resident-{name}.good.test"), world.peer(f"member-{name}.shady.test")
    user, room = await home.user(name), HostedRoom(resident, "club")
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    survivor = HostedRoom(member, "club")
    survivor.id, survivor.history, survivor.state = room.id, [], {}
    for event in room.history:
        survivor.append(event)
    room.add(resident, "m.room.topic", {"topic": "Lost"})

    def take_and_die(request, join):
        resident.routes = {"/key/v2/server": resident.routes["/key/v2/server"], "/": lambda *_: refusal(502, "M_UNKNOWN")}
        for verb, route in (("make_join", survivor.make_join), ("send_join", send_join),
                            ("state_ids", if_known(survivor.state_ids)), ("state", if_known(survivor.full_state))):
            survivor.route(verb, route)
        return {**room.send_join(request, join), "servers_in_room": [resident.name, member.name]}

    def if_known(route):
        return lambda request, body: route(request, body) if request.query["event_id"] in member.events else refusal(404, "M_NOT_FOUND")

    def send_join(request, join):
        if not member.events.keys() >= set(join["prev_events"]):
            return refusal(404, "M_NOT_FOUND")
        return {**survivor.send_join(request, join), "auth_chain": survivor.history}

    room.route("send_join", take_and_die)
    succeeded(await user.try_join(room.id, resident.name, *[member.name] * names_the_member), "the join")

    async def is_counted_or_out():
        return survivor.joins or room.id not in await user.rooms()

    return await until(is_counted_or_out, 45, 0.5)


async def story(world):
    home = await world.server(federation="rejoin_after_s = 4")
    need(await is_put_right(world, home, "alice", True), "even a witness's denial does not have the join made again")
    expect(await is_put_right(world, home, "bob", False), "the user stays joined at home to a room that never heard of it")


run(story)
