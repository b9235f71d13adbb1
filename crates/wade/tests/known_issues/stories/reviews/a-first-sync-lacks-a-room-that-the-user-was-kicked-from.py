"""A user who was kicked finds that out on a new device too. Synapse has the room in a first sync until it is forgotten."""

from case import expect, run
from events import escape
from world import succeeded


async def story(world):
    home = await world.server()
    alice, bob = await home.user("alice"), await home.user("bob")
    room = await alice.create_room("public_chat")
    succeeded(await bob.try_join(room), "Bob's join")
    await alice.must("POST", f"/rooms/{escape(room)}/kick", {"user_id": bob.id})
    rooms = (await bob.must("GET", "/sync?timeout=0")).get("rooms", {})
    expect(room in rooms.get("leave", {}), "a first sync says nothing of the kick")


run(story)
