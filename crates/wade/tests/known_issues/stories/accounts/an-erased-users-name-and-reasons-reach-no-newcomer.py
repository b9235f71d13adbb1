"""An erased user's words go to no user who was not in the room at the time.
Erin sets a topic, redacts a message with a reason, and is erased. A newcomer scrolls back and searches."""

import json

from _access import CONTROL, history, must
from case import expect, run
from events import escape
from world import succeeded


async def story(world):
    home = await world.server()
    ada, erin, newcomer = [await home.user(name) for name in ("ada", "erin", "newcomer")]
    await erin.must("PUT", f"/profile/{escape(erin.id)}/displayname", {"displayname": "her real name"})
    room = await ada.create_room("public_chat", power_level_content_override={"users": {erin.id: 50}})
    succeeded(await erin.try_join(room), "Erin's join")
    await erin.say(room, "her message")
    said = await ada.say(room, "rude")
    if not CONTROL:
        await erin.must("PUT", f"/rooms/{escape(room)}/redact/{escape(said)}/1", {"reason": "her reason"})
        await erin.must("PUT", f"/rooms/{escape(room)}/state/m.room.topic/", {"topic": "gardening"})
    await must(home, "users", "deactivate", "erin", "--erase")
    succeeded(await newcomer.try_join(room), "the newcomer's join")

    wish = {"search_categories": {"room_events": {"search_term": "gardening", "event_context": {"include_profile": True}}}}
    answers = {"/messages": await history(newcomer, room), "/search": await newcomer.must("POST", "/search", wish)}
    found = [f"{text} in {route}" for route, answer in answers.items()
             for text in ("her message", "her reason", "her real name") if text in json.dumps(answer)]
    expect(not found, f"the newcomer reads {found}")


run(story)
