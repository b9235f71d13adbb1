"""Bob's lazy-loading client has a room's members, and is away until a ban and a join have expired.
Its next syncs must put its list right. In the control nothing expires.
"""

from _chat import CONTROL, NO_RATE_LIMITS, one_server, room_of, send, sync, text
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    server = await one_server(world, top=NO_RATE_LIMITS + ("" if CONTROL else '\nretention.messages_for = "3s"'))
    alice, bob, carol, eve = [await server.user(name) for name in ("alice", "bob", "carol", "eve")]
    room = await room_of(alice, bob, eve, name="Ours", initial_state=[{"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}])
    lazy = {"room": {"state": {"lazy_load_members": True}}}
    members_in = lambda events: {e["state_key"].split(":")[0]: e["content"]["membership"] for e in events if e["type"] == "m.room.member"}
    token = (await sync(bob, wish=lazy))["next_batch"]
    known = members_in((await bob.must("GET", f"/rooms/{escape(room)}/members"))["chunk"])
    await alice.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": eve.id})
    succeeded(await carol.try_join(room, server.name), "Carol's join")

    async def has_expired():
        return CONTROL or not await bob.sees(room, said[-1])
    # What has expired is hidden first and deleted later, so the story waits for several rounds.
    for _ in range(3):
        said = [await send(alice, room, text(str(n))) for n in range(4)]
        need(await until(has_expired, 60), "nothing has expired")
    await send(alice, room, text("welcome back"))
    for _ in range(3):
        answer = await sync(bob, token, lazy)
        token, entry = answer["next_batch"], answer.get("rooms", {}).get("join", {}).get(room, {})
        known |= members_in([e for part in ("state", "timeline") for e in entry.get(part, {}).get("events", [])])
    truth = members_in((await bob.state(room)).values())
    wrong = sorted(user for user in truth if known.get(user) != truth[user])
    expect(not wrong, f"the client is wrong about {wrong}")


run(story)
