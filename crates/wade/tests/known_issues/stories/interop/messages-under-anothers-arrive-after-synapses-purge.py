"""As `messages-after-synapses-purge-arrive-in-a-silent-room`, but the last word is Bob's, whose server then dies.
Sam speaks, so Alice's server joins again past the purged gap. He must still get her messages. The control leaves the purge out.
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
    third = await community.wade("wade.away.test", top=NO_RATE_LIMITS)
    bob = await account(third, "bob")
    room = await sam.create_room("private_chat", invite=[alice.id, bob.id])
    await join(alice, room, synapse)
    await join(bob, room, synapse)
    need(await is_heard(sam, bob, room, 20), "Bob hears nothing")
    need(await is_heard(sam, alice, room, 20), "the first message did not arrive")

    community.cut(home, synapse)
    community.cut(third, synapse)
    kept = [await sam.say(room, f"meanwhile {number}") for number in range(30)][-5]
    if not CONTROL:
        succeeded(await admin("POST", f"/v1/purge_history/{escape(room)}/{escape(kept)}", {"delete_local_events": True}), "the purge")
    await asyncio.sleep(3)
    said = [await alice.say(room, f"while cut off {number}") for number in range(5)]
    need(await is_heard(alice, bob, room, 20) and await is_heard(bob, alice, room, 20), "Bob had no last word")
    third.kill()
    await synapse.stop()
    await synapse.start()
    community.heal()
    await sam.say(room, "back again")

    async def missing():
        seen = {event["event_id"] for event in await history(sam, room)}
        return [number for number, event in enumerate(said) if event not in seen]

    async def has_all():
        return not await missing()

    expect(await until(has_all, 300, 10), f"five minutes after the link is back Sam's whole history lacks Alice's messages {await missing()}")


run(story, 480)
