"""Bob and then Carol are kicked from an encrypted room. Bob comes back and stays silent, and then Carol comes back.
Her matrix-js-sdk syncs lazily, as Element does. Bob must be able to read what she writes. In the control Carol is not kicked.
"""

import asyncio

from _reports import CONTROL, ENCRYPTED, NO_RATE_LIMITS, ON_SYNAPSE, Community, account, in_room, join
from case import expect, run


async def story(world):
    community = Community(world)
    home = await (community.synapse() if ON_SYNAPSE else community.wade(top=NO_RATE_LIMITS))
    alice, bob, carol = [await account(home, name) for name in ("alice", "bob", "carol")]
    room = await alice.create_room("public_chat", initial_state=ENCRYPTED, name="Room", room_version="11")
    await join(bob, room)
    await join(carol, room)
    his, hers = await community.app(bob), await community.app(carol)
    for user in [bob] if CONTROL else [bob, carol]:
        await alice.must("POST", in_room(room, "kick"), {"user_id": user.id})
        await asyncio.sleep(2)
    await his.call("joinRoom", room)
    for number in range(25):
        await alice.say(room, f"message {number}")
    await hers.call("joinRoom", room)
    await asyncio.sleep(4)
    await hers.say(room, "hello again")
    expect(await his.shows(room, "hello again", 20), f"Bob is shown {(await his.texts(room))[-1]!r}, and Carol's client has him as `{(await hers.members(room))[bob.id]}`")


run(story)
