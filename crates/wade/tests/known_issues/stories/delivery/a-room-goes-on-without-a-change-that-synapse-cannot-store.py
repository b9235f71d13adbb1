"""We follow Synapse where it differs from other servers (ruling 2).

A member's change of profile names its parent twice, which Synapse cannot store. The room's other servers accept it and build on it.
"""

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, event_id, make_event
from world import need, succeeded, until


async def story(world):
    home, peer, odd = await world.server(), world.peer("plain.good.test"), world.peer("odd.shady.test")
    room, bob = PlainRoom(peer, "club"), await home.user("bob")
    room.add(odd, MEMBER, {"membership": "join"}, odd.user)
    succeeded(await bob.try_join(room.id, peer.name), "Bob's join")
    need(await until(lambda: is_full(bob, room.id), 30), "the room did not turn full")
    profile = make_event(odd.key, room.id, odd.user, MEMBER, {"membership": "join", "displayname": "Odd"}, [event_id(room.history[-1])] * 2,
                         room.auth(odd.user, odd.user, "join"), odd.user, len(room.history) + 1)
    room.append(profile)
    room.say(peer, "hello")
    succeeded(await peer.push(home, [room.write(peer, "m.room.topic", {"topic": "new"}, "")]), "the push")

    async def has_topic():
        return ("m.room.topic", "") in await bob.state(room.id)

    expect(await until(has_topic, 240, 1), "no later change of state counts")
    expect((await bob.state(room.id))[MEMBER, odd.user]["event_id"] != event_id(profile), "the change of profile counts")


run(story)
