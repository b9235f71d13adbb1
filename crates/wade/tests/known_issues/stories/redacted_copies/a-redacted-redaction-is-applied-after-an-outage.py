"""Room version 10. While Bob's server is down, Alice redacts a message, and then that redaction, which so loses its target.
Bob's server must hide the message all the same. CONTROL=1: no outage."""

import asyncio

from _rooms import CONTROL, Friends, hears, join, path, redact, scroll
from case import expect, run

NO_LIMITS = "limits.rate_limits = false"


async def story(world):
    friends = Friends(world)
    one, two = [await friends.wade(domain, NO_LIMITS) for domain in ("home", "away")]
    alice, bob = await one.user("alice"), await two.user("bob")
    room = await alice.create_room("public_chat", room_version="10")
    await join(bob, room, one)
    secret = await alice.say(room, "the door code is 4711")
    await hears(bob, room, secret)
    if not CONTROL:
        await two.stop()
    redaction = (await alice.must("PUT", path(room, "redact", secret, "1"), {"reason": "Bob is not to be trusted"}))["event_id"]
    await asyncio.sleep(1)
    await redact(alice, room, redaction)
    last = await alice.say(room, "never mind")
    if not CONTROL:
        await two.start()
    await hears(bob, room, last)
    await asyncio.sleep(40)
    await scroll(bob, room)
    shown = [(await user.must("GET", path(room, "event", secret)))["content"] for user in (alice, bob)]
    expect(not any(shown), "the redacted message is {} for Alice and {} for Bob".format(*shown))


run(story)
