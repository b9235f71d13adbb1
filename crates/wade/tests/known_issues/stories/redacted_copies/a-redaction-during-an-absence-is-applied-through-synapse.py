"""Room version 10 with `joined` history, on a Synapse. Bob leaves, Alice redacts a message that he had, and he rejoins and
scrolls. CONTROL=1: version 11."""

import asyncio

from _rooms import CONTROL, VISIBILITY, Friends, act, hears, join, learns, redact, scroll, setting, texts
from case import expect, run
from world import until


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.synapse("home"), friends.wade("away"))
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("public_chat", room_version="11" if CONTROL else "10",
                                   initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await join(bob, room, home)
    secret = await alice.say(room, "secret")
    await hears(bob, room, secret)
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    await redact(alice, room, secret)
    await join(bob, room, home)

    async def is_hidden():
        return "secret" not in texts(await scroll(bob, room, pages=5))

    expect(await until(is_hidden, 36, 3), "Bob still reads the redacted message")


run(story, 90)
