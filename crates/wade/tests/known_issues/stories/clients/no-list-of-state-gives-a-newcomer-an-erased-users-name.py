"""A newcomer asks `/members?at` and `/context` about a time when an erased user was there. Neither may have her name."""

import json

from _access import CONTROL, history, must
from _mesh import join
from case import expect, run
from events import escape


async def story(world):
    home = await world.server()
    ada, erin, newcomer = [await home.user(name) for name in ("ada", "erin", "newcomer")]
    await erin.must("PUT", f"/profile/{escape(erin.id)}/displayname", {"displayname": "her real name"})
    room = await ada.create_room("public_chat")
    await join(erin, room)
    said = await ada.say(room, "hello")
    await must(home, "users", "deactivate", "erin", "--erase")
    await join(newcomer, room)
    answers, path = {"/messages": await history(newcomer, room)}, f"/rooms/{escape(room)}"
    if not CONTROL:
        answers["/context"] = await newcomer.must("GET", f"{path}/context/{escape(said)}?limit=0")
        answers["/members?at"] = await newcomer.must("GET", f"{path}/members?at={escape(answers['/context']['start'])}")
    found = [route for route, answer in answers.items() if "her real name" in json.dumps(answer)]
    expect(not found, f"the newcomer reads her name in {found}")


run(story)
