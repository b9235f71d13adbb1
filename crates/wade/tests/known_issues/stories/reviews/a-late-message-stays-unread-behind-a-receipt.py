"""A user whose receipt is on the room's last message has nothing unread.

Alice has read the last message. Then a late one comes, which belongs before it. Her client has no later event to send a receipt for.
"""

import asyncio

from case import expect, run
from events import escape, event_id
from world import need, until


async def story(world):
    home, one, other = await world.server(), world.peer("one.good.test"), world.peer("other.shady.test")
    alice, bob = await home.user("alice"), await home.user("bob")
    room = await alice.create_room("public_chat")
    await bob.must("POST", f"/rooms/{escape(room)}/join", {})
    sam, grace = await one.join(home, room), await other.join(home, room)
    late, following = sam.message("late"), sam.message("on time")
    del one.events[event_id(late)]
    grace.last, grace.depth = sam.last, sam.depth
    reply = grace.message("quite")
    await one.push(home, [following])
    await other.push(home, [reply])
    need(await until(lambda: alice.sees(room, event_id(reply)), 20), "the timeline never passed the gap")
    last = await bob.say(room, "the last message")
    await alice.must("POST", f"/rooms/{escape(room)}/receipt/m.read/{escape(last)}", {})
    await one.push(home, [one.keep(late)])
    need(await until(lambda: alice.sees(room, event_id(late)), 20), "the late message never came")
    await asyncio.sleep(1)

    entry = (await alice.must("GET", "/sync"))["rooms"]["join"][room]
    need(entry["timeline"]["events"][-1]["event_id"] == last, "another event is the last")
    unread = entry["unread_notifications"]["notification_count"]
    expect(not unread, f"Alice's receipt is on the last message, and the room has {unread} unread")


run(story)
