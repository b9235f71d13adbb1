"""Alice redacts the topic while Bob is out of the room. His server is a Synapse, which never fetches its absence.
Carol joins later, and her server must not fetch the text from there. CONTROL=1: Bob never leaves."""

import asyncio

from _rooms import CONTROL, Friends, act, hears, join, learns, put_state, redact
from case import expect, run

NO_LIMITS = "limits.rate_limits = false"


async def story(world):
    friends = Friends(world)
    one, two, three = await friends.wade("home", NO_LIMITS), await friends.synapse("w1"), await friends.wade("away", NO_LIMITS)
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("public_chat")
    await join(bob, room, one)
    topic = await put_state(alice, room, "m.room.topic", {"topic": "the door code is 4711"})
    await hears(bob, room, topic)
    if not CONTROL:
        await act(bob, room, "leave")
        await learns(alice, room, bob, "leave")
    await redact(alice, room, topic)
    for n in range(200):
        await alice.say(room, str(n))
    await join(bob, room, one)
    await asyncio.sleep(40)
    await join(carol, room, one)
    await asyncio.sleep(30)
    shown = [(await user.state(room))["m.room.topic", ""]["content"] for user in (alice, carol)]
    expect(not any(shown), "the redacted topic is {} for Alice, and {} for Carol, who joined through her".format(*shown))


run(story, 500)
