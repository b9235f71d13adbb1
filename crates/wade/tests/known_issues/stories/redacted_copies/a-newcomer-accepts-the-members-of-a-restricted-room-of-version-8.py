"""A room of version 8 is open to a space, and its history is for the invited. Bob comes in by the
space, and then Carol. No fault and no redaction, yet her server has no Bob in the room and shows nothing that he says.
CONTROL=1: the room has version 9. SYNAPSE=1: Carol is on Synapse, which gets it right."""

import asyncio
import os

from _mesh import CONTROL, VISIBILITY, Mesh, join, setting
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, away = await mesh.wade("home"), await mesh.wade("away")
    third = await (mesh.synapse() if os.environ.get("SYNAPSE") else mesh.wade("w2"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    space = await alice.create_room("public_chat")
    await join(bob, space, home)
    await join(carol, space, home)
    room = await alice.create_room("private_chat", name="team", room_version="9" if CONTROL else "8", initial_state=[
        setting(VISIBILITY, history_visibility="invited"),
        setting("m.room.join_rules", join_rule="restricted", allow=[{"type": "m.room_membership", "room_id": space}])])
    await join(bob, room, home)
    await alice.say(room, "hello, Bob")
    await join(carol, room, home)
    await asyncio.sleep(2)

    said = await bob.say(room, "hello, Carol")
    need(await until(lambda: alice.sees(room, said), 10), "Alice did not get Bob's message")
    is_shown = await until(lambda: carol.sees(room, said), int(os.environ.get("PATIENCE", 40)), 1)
    members = sorted((await carol.must("GET", f"/rooms/{escape(room)}/joined_members"))["joined"])
    expect(is_shown and bob.id in members, f"Carol's server lists {members}, and Bob's message is shown: {bool(is_shown)}")


run(story, 900)
