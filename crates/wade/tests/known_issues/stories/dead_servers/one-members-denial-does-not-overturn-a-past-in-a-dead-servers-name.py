"""A true past whose key is lost and a forged one are the same bytes, so the one that we hold stands.

The founder of a private room is gone, and nobody has its key. Mallory joins through her own server, which makes up a past in which
the founder opened the room. Later Alice is invited, and names as her way in an honest member that has never heard of Mallory.
"""

from case import expect, run
from events import JOIN_RULES, MEMBER, escape, event_id
from world import HostedRoom, Peer, refusal, succeeded, until


def served_by(peer, room):
    """Has `peer` answer for `room` in its founder's place."""
    def state_ids(request, body):
        return room.state_ids(request, body) if request.query["event_id"] in peer.events else refusal(404, "M_NOT_FOUND")

    def send_join(request, join):
        answer = room.send_join(request, join)
        chain = [event for event in room.history if event not in answer["state"]]
        room.append(join)
        return {**answer, "auth_chain": chain}

    peer.events |= room.host.events
    room.host = peer
    for verb, route in (("make_join", room.make_join), ("send_join", send_join), ("state_ids", state_ids), ("state", room.full_state)):
        room.route(verb, route)
    peer.routes["/key/v2/query"] = lambda *_: {"server_keys": []}


async def story(world):
    home, honest, evil = await world.server(), world.peer("member.good.test"), world.peer("m.evil.test")
    alice, mallory = await home.user("alice"), await home.user("mallory")
    founder, forger = Peer(world, "dead.w9.test:29448", ()), Peer(world, "dead.w9.test:29448", ())
    room, forged = HostedRoom(founder, "private", "invite"), HostedRoom(forger, "private")
    forged.history, forged.state = [], {}
    for event in room.history[:3]:
        forged.append(event)
    forged.add(forger, JOIN_RULES, {"join_rule": "public"})
    forged.add(evil, MEMBER, {"membership": "join"}, evil.user)
    room.add(founder, MEMBER, {"membership": "invite"}, honest.user)
    room.add(honest, MEMBER, {"membership": "join"}, honest.user)
    served_by(honest, room)
    served_by(evil, forged)

    if (await mallory.try_join(room.id, evil.name)).status == 200:
        await mallory.state(room.id)
    room.add(honest, MEMBER, {"membership": "invite"}, alice.id)
    invite = room.history[-1]
    succeeded(await honest.request(home, "PUT", f"/v2/invite/{escape(room.id)}/{escape(event_id(invite))}",
                                   {"room_version": "11", "event": invite, "invite_room_state": room.history[:1]}), "the invite")
    await alice.try_join(room.id, honest.name)

    async def is_overturned():
        return room.id in await alice.rooms() or room.id not in await mallory.rooms()

    expect(not await until(is_overturned, 45, 1), "one member's word overturned the past")


run(story)
