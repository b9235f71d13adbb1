"""A join through a mere member that leaves one event out of the state. The founder's server is plain and honest, and has yet to be heard."""

import asyncio

from _plain import PlainRoom, hold, is_full
from events import MEMBER, escape, event_id
from world import need, succeeded, until


async def join_through_a_liar(world, kind, content, state_key):
    """Gives Alice and her room, in which the founder has made the change that the liar hides."""
    home, founder, liar = await world.server(), world.peer("founder.good.test"), world.peer("liar.shady.test")
    alice, room = await home.user("alice"), PlainRoom(founder, "club")
    room.add(liar, MEMBER, {"membership": "join"}, liar.user)
    hidden = room.write(founder, kind, content, state_key)
    room.say(founder, "That is done")

    def lying(route):
        def without(value):
            return [it for it in value if it not in (hidden, event_id(hidden))] if isinstance(value, list) else value

        def answer(*call):
            truth = route(*call)
            return {name: without(value) for name, value in truth.items()} if isinstance(truth, dict) else truth
        return answer

    liar.routes.update({piece: lying(route) for piece, route in founder.routes.items() if "/key/" not in piece})
    hold(founder, ["/state", "/event/", "/get_missing_events/"], asyncio.Event())
    succeeded(await alice.try_join(room.id, liar.name), "Alice's join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    return alice, room.id


async def reads_an_earlier_message(peer, alice, room):
    """Alice speaks, and then the peer tries to join through her server and asks for that message."""
    said = await alice.say(room, "Among ourselves")
    await peer.introduce(alice.server)
    await peer.try_join(alice.server, room)
    return "Among ourselves" in str((await peer.request(alice.server, "GET", f"/v1/event/{escape(said)}")).body)
