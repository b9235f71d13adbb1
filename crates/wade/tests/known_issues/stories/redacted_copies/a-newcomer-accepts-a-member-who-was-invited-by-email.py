"""In a room of version 10 whose history is for the invited, Bob came in by a third-party invite.
Carol joins later. No fault and no redaction, yet her server has no Bob in the room and shows nothing that he says.
CONTROL=1: the history is shared. SYNAPSE=1: Carol is on Synapse, which gets it right."""

import asyncio
import os

from _mesh import CONTROL, VISIBILITY, Mesh, join, put_state, setting
from case import expect, run
from events import MEMBER, Key, escape
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, away = await mesh.wade("home"), await mesh.wade("away")
    third = await (mesh.synapse() if os.environ.get("SYNAPSE") else mesh.wade("w2"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    # The first screen of history must overtake the state, which it does about every second time.
    for _ in range(12):
        await one_room(alice, bob, carol, home)


async def one_room(alice, bob, carol, home):
    room = await alice.create_room("private_chat", name="team", room_version=os.environ.get("VERSION", "10"), initial_state=[
        setting(VISIBILITY, history_visibility="shared" if CONTROL else "invited")])

    # The two events that an invite by email leaves in a room.
    identity = Key("identity.good.test")
    await put_state(alice, room, "m.room.third_party_invite", {
        "display_name": "b...@e...", "key_validity_url": "https://identity.good.test/valid",
        "public_key": identity.public["key"]}, "token")
    signed = {"mxid": bob.id, "token": "token"}
    await put_state(alice, room, MEMBER, {"membership": "invite", "third_party_invite": {
        "display_name": "b...@e...", "signed": {**signed, "signatures": identity.signatures(signed)}}}, bob.id)
    await join(bob, room, home)
    await alice.say(room, "hello, Bob")
    await alice.invite(room, carol.id)
    await join(carol, room, home)
    await asyncio.sleep(1)

    said = await bob.say(room, "hello, Carol")
    need(await until(lambda: alice.sees(room, said), 10), "Alice did not get Bob's message")
    is_shown = await until(lambda: carol.sees(room, said), int(os.environ.get("PATIENCE", 40)), 1)
    members = sorted((await carol.must("GET", f"/rooms/{escape(room)}/joined_members"))["joined"])
    expect(is_shown and bob.id in members, f"Carol's server lists {members}, and Bob's message is shown: {bool(is_shown)}")


run(story, 900)
