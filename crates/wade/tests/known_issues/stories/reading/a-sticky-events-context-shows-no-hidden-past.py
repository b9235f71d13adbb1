"""In a room whose history is only for those who were joined, Alice sends a sticky event, as a call does. She takes
a secret out of the topic before she lets Bob in. `/context` of the sticky event gives him the whole state of that time.
"""

import json

from _chat import CONTROL, one_server, room_of, send, set_state, text
from case import expect, run
from events import escape
from world import need


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    strict = [{"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}]
    room = await room_of(alice, preset="private_chat", initial_state=strict)
    secret = await set_state(alice, room, "m.room.topic", {"topic": "Offer Bob 60,000 at most"})
    said = await send(alice, room, text("in a call"), query="" if CONTROL else "?org.matrix.msc4354.sticky_duration_ms=3600000")
    for topic in ("", "Interview"):
        await set_state(alice, room, "m.room.topic", {"topic": topic})
    await alice.invite(room, bob.id)
    await bob.must("POST", f"/join/{escape(room)}", {})
    need(not await bob.sees(room, secret), "/event gives the old topic too")
    context = await bob.call("GET", f"/rooms/{escape(room)}/context/{escape(said)}?limit=0")
    expect("60,000" not in json.dumps(context.body), "/context gives Bob a topic that was replaced before his invite, and that /event denies him")


run(story)
