"""Alice makes a private room, Bob joins from another server, and she lets people knock. She leaves, and Bob
invites her back. His server has every event, yet her joins get 503, "the resident has yet to catch up with the room".
CONTROL=1: she sets a topic instead of the join rule. SYNAPSE=1: her server is a Synapse."""

import asyncio
import os
import time

from _rooms import CONTROL, Friends, act, hears, join, learns, put_state
from case import expect, run

PAUSE, PATIENCE = (int(os.environ.get(*pair)) for pair in (("PAUSE", 1), ("PATIENCE", 10)))


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.tested("home"), friends.wade("away"))
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("private_chat", invite=[bob.id])
    await join(bob, room)
    await asyncio.sleep(PAUSE)
    change = ("m.room.topic", {"topic": "Tea"}) if CONTROL else ("m.room.join_rules", {"join_rule": "knock"})
    await hears(bob, room, await put_state(alice, room, *change))
    await act(alice, room, "leave")
    await learns(bob, room, alice, "leave")
    await asyncio.sleep(PAUSE)
    await bob.invite(room, alice.id)
    await asyncio.sleep(1)

    began, refusals = time.monotonic(), []
    while (answer := await alice.try_join(room, away.name)).status != 200 and time.monotonic() - began < PATIENCE:
        refusals.append(answer)
        await asyncio.sleep(3)
    expect(not refusals, f"{len(refusals)} joins in {time.monotonic() - began:.0f} s were refused, "
                         f"and the last got {answer.status}: {[refusal.body for refusal in refusals[:1]]}")


run(story)
