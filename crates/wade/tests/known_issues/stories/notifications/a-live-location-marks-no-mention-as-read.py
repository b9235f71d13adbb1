"""Bob shares his live location, so his phone sends beacons from his pocket. Each clears the room's unread mentions.
In the control no beacon is sent."""

from _chat import CONTROL, one_server, room_of, send, set_state, text, unread
from case import expect, run


async def story(world):
    home = await one_server(world)
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await room_of(bob, ada, await home.user("cy"))
    share = await set_state(bob, room, "org.matrix.msc3672.beacon_info", {"live": True, "timeout": 3600000}, bob.id)
    await send(ada, room, text("turn back!", mentions=bob))
    if not CONTROL:
        await send(bob, room, {"m.relates_to": {"rel_type": "m.reference", "event_id": share},
                               "org.matrix.msc3488.location": {"uri": "geo:51,0"}}, "org.matrix.msc3672.beacon")
    counts = await unread(bob, room)
    expect(counts == (1, 1), f"Bob has read nothing, and his counts are {counts}")


run(story)
