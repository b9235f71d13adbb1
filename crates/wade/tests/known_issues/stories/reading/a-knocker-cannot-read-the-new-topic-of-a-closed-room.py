"""Bob knocks and is left unanswered. Alice makes the room invite-only, and then writes a door code into its topic.
The room's summary is refused to Bob, but each first sync gives him the present name and topic.
"""

import json

from _chat import CONTROL, Sliding, call, one_server, room_of, set_state, sync
from case import expect, run
from events import escape
from world import need


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, preset="private_chat", topic="Knock to come in")
    await set_state(alice, room, "m.room.join_rules", {"join_rule": "knock"})
    if not CONTROL:
        await bob.must("POST", f"/knock/{escape(room)}", {})
    await set_state(alice, room, "m.room.join_rules", {"join_rule": "invite"})
    await set_state(alice, room, "m.room.topic", {"topic": "The door code is 4711"})
    need((await call(bob, "GET", f"/v1/room_summary/{escape(room)}")).status in (403, 404), "the room is not private")
    answers = {"/sync": await sync(bob), "sliding sync": await Sliding(bob).ask(
        lists={"all": {"ranges": [[0, 19]], "timeline_limit": 1, "required_state": []}})}
    telling = [route for route, answer in answers.items() if "door code" in json.dumps(answer)]
    expect(not telling, f"Bob, who was never let in, reads a topic from after the room was closed by {' and '.join(telling)}")


run(story)
