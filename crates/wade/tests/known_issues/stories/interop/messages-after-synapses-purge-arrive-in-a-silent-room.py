"""Synapse purges the parents of all that Alice has said while Wade was cut off, and then acknowledges those messages
and drops them. Sam must get them, though nobody speaks again. The control leaves the purge out.
"""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Community, account, administrator, history, is_heard, join
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    community = Community(world)
    home, synapse = await community.wade(top=NO_RATE_LIMITS), await community.synapse(registration_shared_secret="secret")
    alice, sam, admin = await account(home, "alice"), await account(synapse, "sam"), await administrator(synapse, "secret")
    room = await sam.create_room("private_chat", invite=[alice.id])
    await join(alice, room, synapse)
    need(await is_heard(sam, alice, room, 20), "the first message did not arrive")

    community.cut(home, synapse)
    kept = [await sam.say(room, f"meanwhile {number}") for number in range(30)][-5]
    if not CONTROL:
        succeeded(await admin("POST", f"/v1/purge_history/{escape(room)}/{escape(kept)}", {"delete_local_events": True}), "the purge")
    await asyncio.sleep(3)
    said = [await alice.say(room, f"while cut off {number}") for number in range(15)]
    await synapse.stop()
    await synapse.start()
    community.heal()

    async def missing():
        seen = {event["event_id"] for event in await history(sam, room)}
        return [number for number, event in enumerate(said) if event not in seen]

    async def has_all():
        return not await missing()

    expect(await until(has_all, 300, 10), f"five minutes after the link is back Sam's whole history lacks Alice's messages {await missing()}")


run(story, 480)
