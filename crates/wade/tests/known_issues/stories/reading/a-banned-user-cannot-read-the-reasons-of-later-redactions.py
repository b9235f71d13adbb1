"""A banned user reads the room only up to the ban. Afterwards Alice redacts Bob's message, and says in the reason who
reported it. `/event` denies Bob that redaction, but he reads all of it inside his old message.
"""

import json

from _chat import CONTROL, one_server, redact, room_of
from case import expect, run
from events import escape
from world import need

NOTE = "Carol has reported this"


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob, preset="private_chat")
    insult = await bob.say(room, "an insult")
    await alice.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": bob.id})
    note = await (alice.say(room, NOTE) if CONTROL else redact(alice, room, insult, reason=NOTE))
    need(not await bob.sees(room, note), "/event gives it too")
    routes = {"/messages": f"/rooms/{escape(room)}/messages?dir=b", "/sync": "/sync"}
    telling = [name for name, path in routes.items() if NOTE in json.dumps((await bob.call("GET", path)).body)]
    expect(not telling, f"Bob reads what was written after his ban by {' and '.join(telling)}")


run(story)
