"""A client whose token was lost with a disk is given a room's whole state, even if its user leaves before that was due.
Bob's client has a name of Carol's that only the lost disk had. It syncs while the room catches up, and next when Bob has left."""

from _mesh import CONTROL, Mesh, act, join, put_state, sync
from _net import at, backup, restore
from case import expect, run
from events import MEMBER
from world import need, until


async def story(world):
    mesh, state = Mesh(world), {}
    home, away = await mesh.wade("home"), await mesh.wade("away")
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await away.user("carol")
    room = await alice.create_room("public_chat", name="Club")

    async def follow(since=None):
        answer = await sync(bob, since)
        entries = [section[room] for section in answer["rooms"].values() if room in section]
        for entry in entries:
            for event in entry["state"]["events"] + entry["timeline"]["events"]:
                state[event["type"], event.get("state_key")] = event["content"]
        return answer["next_batch"], entries

    await join(bob, room, home)
    true = (await join(carol, room))[MEMBER, carol.id]["content"]
    copy = await backup(away)
    mesh.cut(home, away)
    await put_state(carol, room, MEMBER, {"membership": "join", "displayname": "Lost"}, carol.id)
    since, _ = await follow()
    await restore(away, copy)
    if not CONTROL:
        since, entries = await follow(since)
        need(not entries, "the room was not held back")
    mesh.heal()

    async def has_left():
        return (await bob.call("POST", at(room, "/leave"), {})).status == 200

    need(await until(has_left, 120), "Bob could not leave")
    since, _ = await follow(since)
    await act(bob, room, "join")
    await follow(since)
    expect(state[MEMBER, carol.id] == true, f"the client has {state[MEMBER, carol.id]}, and the server {true}")


run(story)
