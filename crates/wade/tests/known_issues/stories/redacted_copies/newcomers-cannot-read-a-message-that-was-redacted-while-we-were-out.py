"""Bob leaves, Alice redacts a message, and Bob comes back. Carol, of his server, then joins for the first time,
and opens a link to the message: she is given its text. CONTROL=1: Alice redacts before Bob leaves.
SYNAPSE=1: Bob's server is a Synapse."""

import asyncio

from _rooms import CONTROL, Friends, act, hears, join, learns, path, redact
from case import expect, run


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.wade("home"), friends.tested("away"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await away.user("carol")
    room = await alice.create_room("private_chat", invite=[bob.id])
    await join(bob, room)
    secret = await alice.say(room, "my password")
    await hears(bob, room, secret)
    if CONTROL:
        await hears(bob, room, await redact(alice, room, secret))
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    if not CONTROL:
        await redact(alice, room, secret)
    for n in range(40):
        await alice.say(room, f"line {n}")
    for user in (bob, carol):
        await alice.invite(room, user.id)
        await join(user, room)
    await asyncio.sleep(5)
    content = (await carol.must("GET", path(room, "event", secret)))["content"]
    expect(not content, f"Carol, who first joined after the redaction, reads {content}")


run(story)
