"""Bob unmutes a room in which five messages were said while it was muted. His running client has 0 unread, a first sync
has 5, and the next message makes the running one jump to 6. In the control the room stays muted."""

from _chat import CONTROL, one_server, room_of, sync, unread
from case import expect, run
from events import escape


async def story(world):
    home = await one_server(world)
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await room_of(ada, bob, await home.user("cy"))
    rule = f"/pushrules/global/override/{escape(room)}"
    await bob.must("PUT", rule, {"actions": [], "conditions": [{"kind": "event_match", "key": "room_id", "pattern": room}]})
    for n in range(5):
        await ada.say(room, f"chatter {n}")
    first = await sync(bob)
    if not CONTROL:
        await bob.must("DELETE", rule)
    later = (await sync(bob, first["next_batch"])).get("rooms", {}).get("join", {})
    running = later.get(room, first["rooms"]["join"][room])["unread_notifications"]["notification_count"]
    fresh, _ = await unread(bob, room)
    expect(running == fresh, f"the running client has {running} unread, and a first sync has {fresh}")


run(story)
