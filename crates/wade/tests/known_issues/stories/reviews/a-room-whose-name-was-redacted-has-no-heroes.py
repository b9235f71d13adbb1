"""A client names a room without a name after its heroes, and a redacted name is none."""

import json

from case import expect, run
from events import escape
from world import need, succeeded


async def story(world):
    home = await world.server()
    alice, bob = await home.user("alice"), await home.user("bob")
    nameless, room = await alice.create_room("public_chat"), await alice.create_room("public_chat", name="Rude")
    for each in (nameless, room):
        succeeded(await bob.try_join(each), "Bob's join")
    name = (await alice.state(room))["m.room.name", ""]["event_id"]
    await alice.must("PUT", f"/rooms/{escape(room)}/redact/{escape(name)}/1", {})

    lazy = escape(json.dumps({"room": {"state": {"lazy_load_members": True}}}))
    joined = (await alice.must("GET", f"/sync?timeout=0&filter={lazy}"))["rooms"]["join"]
    need(joined[nameless]["summary"].get("m.heroes") == [bob.id], "a room that never had a name has no heroes")
    expect(joined[room]["summary"].get("m.heroes") == [bob.id], "the room has neither a name nor heroes")


run(story)
