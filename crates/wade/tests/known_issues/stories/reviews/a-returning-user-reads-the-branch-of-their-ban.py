"""Where history is for joined members, nobody reads what was said after their ban.

Alice's server loses its disk, and she is banned on a short branch that the resident lacks. She joins again through that
resident. While the state is partial the moderator pushes the ban, then a later message that is still older than her
join, and then a new one. A message between the ban and those two does not come.
"""

import asyncio

from _plain import PlainRoom, empty_the_disk, hold
from case import expect, run
from events import MEMBER, MESSAGE, POWER, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, mod = await world.server(), world.peer("hub.good.test"), world.peer("mod.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(hub, "m.room.history_visibility", {"history_visibility": "joined"})
    room.add(mod, MEMBER, {"membership": "join"}, mod.user)
    room.add(hub, POWER, {"users": {hub.user: 100, mod.user: 50}})
    room.route("send_join", lambda *call: {**room.send_join(*call), "auth_chain": [it for it in room.history[:-1] if "state_key" in it]})
    succeeded(await alice.try_join(room.id, hub.name), "the first join")
    await empty_the_disk(home)
    alice = await home.user("alice")

    def answer(parent, text):
        return mod.event(room.id, MESSAGE, {"body": text}, [event_id(parent)], room.auth(mod.user), depth=parent["depth"] + 1)

    fork = room.history[-1]
    ban = mod.event(room.id, MEMBER, {"membership": "ban"}, [event_id(fork)], room.auth(mod.user, alice.id), alice.id, fork["depth"] + 1)
    old = answer(answer(ban, "Missing"), "Old")
    await asyncio.sleep(0.1)
    for number in range(30):
        room.say(hub, str(number))
    hold(hub, ["/state"], asyncio.Event())
    succeeded(await alice.try_join(room.id, hub.name), "the second join")

    succeeded(await mod.push(home, [ban]), "the ban")
    need(await until(lambda: alice.sees(room.id, event_id(ban)), 60), "the ban did not arrive")
    secret = answer(old, "Secret")
    succeeded(await mod.push(home, [old, secret]), "the messages")
    expect(not await until(lambda: alice.sees(room.id, event_id(secret)), 20), "the banned user read a message from the branch of her ban")


run(story)
