"""Q80: existing clients work unchanged, and a join that was made is not reported as refused.
Bob's push rules are at their bound. He joins the successor of a room that he has muted. He is in it, but the join is answered
with a 4xx, and so is every repeat. In the control his rules have room.
"""

from _chat import CONTROL, one_server, room_of
from case import expect, run
from events import escape


async def story(world):
    home = await one_server(world)
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await room_of(ada, bob, room_version="11")
    mute = {"actions": [], "conditions": [{"kind": "event_match", "key": "room_id", "pattern": room}]}
    await bob.must("PUT", f"/pushrules/global/override/{escape(room)}", mute)
    size, count = 0 if CONTROL else 32768, 0
    while size:
        rule = {"actions": [], "conditions": [{"kind": "event_match", "key": "type", "pattern": "x" * size}]}
        count += 1
        if (await bob.call("PUT", f"/pushrules/global/override/r{count}", rule)).status != 200:
            size //= 2
    new = (await ada.must("POST", f"/rooms/{escape(room)}/upgrade", {"new_version": "12"}))["replacement_room"]
    answers = [(await bob.try_join(new, home.name)).status for _ in range(2)]
    expect(200 in answers or new not in await bob.rooms(), f"Bob is in the room, and his joins gave {answers}")


run(story)
