"""Room version 10 with `joined` history. Bob reads a message and leaves. Carol joins, Alice redacts the message, and Bob
returns through Carol's server, which gives the redaction without its target. CONTROL=1: he returns through Alice's."""

import asyncio

from _rooms import CONTROL, VISIBILITY, Friends, act, hears, join, learns, path, redact, scroll, setting
from case import expect, run

NO_LIMITS = "limits.rate_limits = false"


async def story(world):
    friends = Friends(world)
    one, two, three = [await friends.wade(domain, NO_LIMITS) for domain in ("home", "away", "w1")]
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("public_chat", room_version="10", initial_state=[setting(VISIBILITY, history_visibility="joined")])

    async def talk():
        return [await alice.say(room, str(n)) for n in range(150)][-1]

    await join(bob, room, one)
    secret = await alice.say(room, "the door code is 4711")
    await hears(bob, room, secret)
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    await talk()
    await join(carol, room, one)
    await redact(alice, room, secret)
    await hears(carol, room, await talk())
    await join(bob, room, one if CONTROL else three)
    await asyncio.sleep(40)
    await scroll(bob, room)
    await asyncio.sleep(5)
    shown = (await bob.must("GET", path(room, "event", secret)))["content"]
    expect(not shown, f"45 s after his return and after a full scroll, Bob's server gives the redacted message as {shown}")


run(story)
