"""A slow policy server may cost time, but no right answer.
Bob changes his display name, and the room's policy server takes two seconds to sign. Meanwhile Ada, on the same server, kicks him."""

import asyncio

from _access import CONTROL, NO_RATE_LIMITS
from case import expect, run
from events import Key, canonical, escape, redact
from world import succeeded


async def story(world):
    home, policy = await world.server(top=NO_RATE_LIMITS), world.peer("policy.good.test")
    ada, bob, key = await home.user("ada"), await home.user("bob"), Key(policy.name)
    room = await ada.create_room("public_chat", room_version="11")
    succeeded(await bob.try_join(room), "Bob's join")
    await policy.join(home, room)

    async def sign(_, event):
        if event["sender"] == bob.id and not CONTROL:
            await asyncio.sleep(2)
        signed = {name: value for name, value in redact(event).items() if name not in ("signatures", "unsigned")}
        return {policy.name: {"ed25519:policy_server": key.sign(canonical(signed))}}

    policy.routes["/sign"], path = sign, f"/rooms/{escape(room)}"
    await ada.must("PUT", path + "/state/m.room.policy/",
                   {"via": policy.name, "public_keys": {"ed25519": key.document()["verify_keys"][key.id]["key"]}})
    renaming = asyncio.create_task(bob.must("PUT", f"/profile/{escape(bob.id)}/displayname", {"displayname": "Robert"}))
    await asyncio.sleep(1)
    await ada.must("POST", path + "/kick", {"user_id": bob.id})
    await renaming
    await asyncio.sleep(3)
    await ada.say(room, "he is gone")
    membership = (await ada.must("GET", f"{path}/state/m.room.member/{escape(bob.id)}"))["membership"]
    spoke = await bob.call(*bob.message(room, "still here"))
    expect(membership == "leave", f"the kick got 200 and Bob never asked to join, but his membership is {membership!r}, and his message gets {spoke.status}")


run(story)
