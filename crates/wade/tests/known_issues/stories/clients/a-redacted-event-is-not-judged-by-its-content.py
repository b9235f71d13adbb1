"""Bob sets his name again after his member event is redacted, which must bring it back. His redacted picture
must not pass `contains_url`. In the control he takes a new name and keeps the picture.
"""

import json

from _chat import CONTROL, one_server, redact, room_of, send
from case import expect, run
from events import escape
from world import until


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room, wrong = await room_of(alice, bob), []
    await redact(alice, room, (await alice.state(room))["m.room.member", bob.id]["event_id"])
    await bob.must("PUT", f"/profile/{escape(bob.id)}/displayname", {"displayname": "Bobby" if CONTROL else "bob"})

    async def has_a_name():
        return "displayname" in (await alice.state(room))["m.room.member", bob.id]["content"]
    if not await until(has_a_name, 10):
        wrong.append("the name never reached the room")
    picture = await send(bob, room, {"msgtype": "m.image", "body": "cat", "url": "mxc://a/b"})
    if not CONTROL:
        await redact(bob, room, picture)
    files = await alice.must("GET", f"/rooms/{escape(room)}/messages?dir=b&filter=" + escape(json.dumps({"contains_url": True})))
    if any("url" not in event["content"] for event in files["chunk"]):
        wrong.append("contains_url gives an event without a URL")
    expect(not wrong, "; ".join(wrong))


run(story)
