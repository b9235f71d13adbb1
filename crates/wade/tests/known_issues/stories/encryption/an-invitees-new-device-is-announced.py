"""Alice starts an encrypted chat with Bob on her own server. Bob logs in on a phone, Alice writes again, and Bob accepts.
The phone must be able to read what was written after it had published its keys. In the control Bob logs in before the invite.
"""

import asyncio

from _reports import CONTROL, ENCRYPTED, NO_RATE_LIMITS, ON_SYNAPSE, Community, account
from case import expect, run
from world import need, until


async def story(world):
    community = Community(world)
    home = await (community.synapse() if ON_SYNAPSE else community.wade(top=NO_RATE_LIMITS))
    alice, bob = await account(home, "alice"), await account(home, "bob")
    laptop = await community.app(alice)
    phone = CONTROL and await community.app(bob)
    await asyncio.sleep(2)
    room = await alice.create_room("trusted_private_chat", initial_state=ENCRYPTED, invite=[bob.id], is_direct=True, room_version="11")
    need(await until(lambda: laptop.membership(room), 10), "Alice's client did not get the room")
    await asyncio.sleep(1)
    await laptop.say(room, "are you there?")
    phone = phone or await community.app(bob)
    await asyncio.sleep(8)
    await laptop.say(room, "the door code is 1234")
    await phone.call("joinRoom", room)
    expect(await phone.shows(room, "the door code is 1234", 20), f"Bob's phone shows {await phone.texts(room)}")


run(story)
