"""Alice redacts the topic while Bob, a moderator, is out of the room. He returns, and Carol joins right after.
Her server must not fetch the text from his, which has yet to hear of the redaction. CONTROL=1: Bob never leaves."""

import asyncio

from _rooms import CONTROL, Friends, act, hears, join, learns, put_state, redact
from case import expect, run

NO_LIMITS = "limits.rate_limits = false"


async def story(world):
    friends = Friends(world)
    one, two, three = [await friends.wade(domain, NO_LIMITS) for domain in ("home", "away", "w1")]
    alice, bob, carol = await one.user("alice"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("public_chat", power_level_content_override={"users": {bob.id: 50}})
    await join(bob, room, one)
    topic = await put_state(alice, room, "m.room.topic", {"topic": "the door code is 4711"})
    await hears(bob, room, topic)
    if not CONTROL:
        await act(bob, room, "leave")
        await learns(alice, room, bob, "leave")
    await redact(alice, room, topic)
    for n in range(1200):
        await alice.say(room, str(n))
    await join(bob, room, one)
    await join(carol, room, one)
    await asyncio.sleep(20)
    await three.stop()
    await three.start()
    await asyncio.sleep(40)
    shown = [(await user.state(room))["m.room.topic", ""]["content"] for user in (alice, bob, carol)]
    expect(not any(shown), "a minute after her join the redacted topic is {} for Alice, {} for Bob and {} for Carol".format(*shown))


run(story)
