"""Each event of a user descends from their previous one (`order`, limit 7).

Alice's message reached only the founder's server, and then her server lost its disk. She joins through a member
that lags. The founder's head follows her message. The member gets that message late, and names no head that leads to it.
"""

import copy

from _plain import PlainRoom, empty_the_disk, is_full, pushed_to
from case import expect, run
from events import MEMBER, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    lagging = copy.copy(room)
    lagging.history, lagging.state, member.events = list(room.history), dict(room.state), dict(hub.events)
    # The founder's branch then seems older than the second join.
    for n in range(20):
        member.keep(lagging.say(member, str(n)))
    for verb, route in (("make_join", lagging.make_join), ("send_join", lagging.send_join), ("state_ids", lagging.state_ids), ("state", lagging.full_state)):
        member.routes[f"/{verb}/{room.id}"] = route

    async def say(text):
        said = await alice.say(room.id, text)
        found = await until(lambda: [it for body in pushed_to(hub) for it in body["pdus"] if event_id(it) == said], 60)
        need(found, f"{text} was not pushed")
        return found[0]

    succeeded(await alice.try_join(room.id, hub.name), "the first join")
    first = await say("One")
    room.history.append(hub.keep(first))
    room.say(hub, "A reply")
    member.keep(first)
    await empty_the_disk(home)
    alice = await home.user("alice")

    succeeded(await alice.try_join(room.id, member.name), "the second join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    second = await say("Two")
    expect({event_id(first), event_id(room.history[-1])} & set(second["prev_events"]), "the message after the empty disk does not follow the last one")


run(story)
