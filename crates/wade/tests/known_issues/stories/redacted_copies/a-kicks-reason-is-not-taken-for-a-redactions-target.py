"""Room version 10 with `joined` history, on a Synapse. Alice kicks Bob, who is on Wade, with a reason. She then deletes a typo
of her own, and Bob rejoins. The kick must keep its reason. CONTROL=1: she leaves the typo.
SECRET=1: she redacts a message that Bob had instead, which must be hidden. With CONTROL=1 the kick then has no reason."""

import asyncio
import os

from _rooms import CONTROL, VISIBILITY, Friends, hears, join, path, redact, scroll, section, setting, texts
from case import expect, run
from world import need, until

SECRET = bool(os.environ.get("SECRET"))


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.synapse("home"), friends.wade("away"))
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("public_chat", room_version="10", initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await join(bob, room, home)
    await alice.say(room, "welcome")
    secret = await alice.say(room, "secret")
    await hears(bob, room, secret)
    await alice.must("POST", path(room, "kick"), {"user_id": bob.id, **({} if SECRET and CONTROL else {"reason": "cool off"})})

    async def is_out():
        return await section(bob, room) == "leave"
    need(await until(is_out, 20), "Bob never heard of his kick")
    target = secret if SECRET else await alice.say(room, "tpyo")
    if SECRET or not CONTROL:
        await redact(alice, room, target)
    await join(bob, room, home)
    await asyncio.sleep(70 if SECRET else 45)
    events = await scroll(bob, room)
    kick = next(it for it in events if it["content"].get("membership") == "leave")
    expect("redacted_because" not in kick["unsigned"], f"nobody redacted the kick, and Bob has it as redacted: {kick['content']}")
    expect(not SECRET or "secret" not in texts(events), "Bob still reads the redacted message")


run(story)
