"""Bob's mute follows an upgrade, and he unmutes the new room. He then follows the old room's link again, which is a /join of a room
that he is in. The new room is muted again. In the control he does not."""

from _chat import CONTROL, one_server, room_of
from _mesh import join
from case import expect, run
from events import escape


async def story(world):
    home = await one_server(world)
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await room_of(ada, bob, room_version="11")
    rule = f"/pushrules/global/override/{escape(room)}"
    await bob.must("PUT", rule, {"actions": [], "conditions": [{"kind": "event_match", "key": "room_id", "pattern": room}]})
    new = (await ada.must("POST", f"/rooms/{escape(room)}/upgrade", {"new_version": "12"}))["replacement_room"]
    await join(bob, new, home)
    rule = f"/pushrules/global/override/{escape(new)}"
    await bob.must("DELETE", rule)
    if not CONTROL:
        await join(bob, new, home)
    expect((await bob.call("GET", rule)).status == 404, "the rule that Bob deleted is back, and the room is muted")


run(story)
