"""A room of 25 on Synapse shows history only to those who were there. A Wade user leaves, Sue joins, and the user comes back.
Sue must have her name on Wade too. The control's history is `shared`.
"""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Community, account, in_room, is_heard, join
from case import expect, run
from events import MEMBER
from world import need, until


async def story(world):
    community = Community(world)
    home, synapse = await community.wade(top=NO_RATE_LIMITS), await community.synapse()
    alice, sam, sue = await account(home, "alice"), await account(synapse, "sam"), await account(synapse, "sue")
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": "shared" if CONTROL else "joined"}}
    room = await sam.create_room("public_chat", name="Club", initial_state=[setting])
    for number in range(23):
        await join(await account(synapse, f"member{number}"), room)
    await join(alice, room, synapse)
    await alice.must("POST", in_room(room, "leave"), {})
    await asyncio.sleep(2)
    await join(sue, room)
    await join(alice, room, synapse)
    need(await is_heard(sue, alice, room, 20), "Alice did not hear Sue")

    async def has_name():
        return "displayname" in (await alice.state(room))[MEMBER, sue.id]["content"]

    expect(await until(has_name, 45, 1), "45 s after she spoke, Sue's member event has no display name on Wade")


run(story)
