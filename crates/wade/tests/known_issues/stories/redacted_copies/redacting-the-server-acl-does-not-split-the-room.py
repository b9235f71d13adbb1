"""A moderator on Wade removes the "changed the server ACL" line. A redacted ACL allows nobody, so Synapse refuses that.
Whether or not Wade does, Synapse (after its next restart) and a Wade that joins later must go on talking with it, at the latest
once a new ACL is set. The control redacts a message instead.
"""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Community, account, is_heard, join, set_state, try_redact
from case import expect, run
from world import need

ACL = "m.room.server_acl"


async def story(world):
    community = Community(world)
    home, away = await community.wade(top=NO_RATE_LIMITS), await community.wade("wade.away.test", top=NO_RATE_LIMITS)
    synapse = await community.synapse()
    alice, bob, sam = await account(home, "alice"), await account(away, "bob"), await account(synapse, "sam")
    room = await alice.create_room("public_chat")
    await join(sam, room, home)
    acl = await set_state(alice, room, ACL, {"allow": ["*"], "deny": ["spam.example"]})
    await try_redact(alice, room, await alice.say(room, "oops") if CONTROL else acl)
    need(await is_heard(alice, sam, room, 20), "Sam did not hear Alice at first")
    await synapse.stop()
    await synapse.start()
    await join(bob, room, home)
    await set_state(alice, room, ACL, {"allow": ["*"]})

    pairs = {"Wade to Synapse": (alice, sam), "Wade to the new Wade": (alice, bob), "the new Wade to Wade": (bob, alice)}
    heard = await asyncio.gather(*(is_heard(*pair, room, 70) for pair in pairs.values()))
    expect(all(heard), "even after a new ACL no message passes in 70 s from " + ", from ".join(name for name, it in zip(pairs, heard) if not it))


run(story)
