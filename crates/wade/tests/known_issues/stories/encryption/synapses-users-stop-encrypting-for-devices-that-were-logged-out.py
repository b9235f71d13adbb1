"""Alice's phone is stolen, so she logs out everywhere. Wade announces only the last of her deleted devices.
Synapse finds the gap, fetches an empty list, and tells no client. Bob's matrix-js-sdk keeps both devices and the room key.
"""

import asyncio

from _chat import CONTROL, SYNAPSE, room_of
from _real import ENCRYPTED, Community, Synapse, account
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    community = Community(world)
    if SYNAPSE:
        home = Synapse(world, "synapse.home.test", await community._view_from("home.test"), {})
        world.servers.append(home)
        await home.start()
    else:
        home = await community.wade()
    alice, bob = await account(home, "alice"), await account(await community.synapse(), "bob")
    room = await room_of(bob, alice, initial_state=ENCRYPTED)
    phone, laptop, bobs = await community.app(alice), await community.app(alice), await community.app(bob)

    async def her_devices():
        return await bobs.run(f"return [...(await client.getCrypto().getUserDeviceInfo(['{alice.id}'])).get('{alice.id}').keys()]")

    async def room_key_of(text):
        said = await bobs.say(room, text)
        return (await bob.must("GET", f"/rooms/{escape(room)}/event/{escape(said)}"))["content"]["session_id"]

    known_to_the_phone = await room_key_of("hello")
    need(await phone.shows(room, "hello", 30) and len(await her_devices()) == 2, "Bob does not encrypt for her two devices")
    if CONTROL:
        for app in (phone, laptop):
            await app.call("logout", True)
            await asyncio.sleep(2)
    await alice.must("POST", "/logout/all", {})

    async def are_forgotten():
        return not await her_devices()

    await until(are_forgotten, 30, 1)
    key, left = await room_key_of("the new door code is 4711"), await her_devices()
    expect(not left, f"30 s later Bob's client still has {len(left)} devices of hers, and encrypts with "
                     f"{'the room key that the phone has' if key == known_to_the_phone else 'a new room key'}")


run(story)
