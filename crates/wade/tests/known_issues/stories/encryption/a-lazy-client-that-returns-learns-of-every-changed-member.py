"""Carol's lazy client has all the members of a room when she leaves. Bob goes and Dan comes, and neither speaks.
When she is back, her next sync must say so, even if she came and went once more meanwhile.
"""

from _chat import one_server, room_of, sync
from case import expect, run
from events import escape

LAZY = {"room": {"state": {"lazy_load_members": True}, "timeline": {"limit": 1}}}


async def story(world):
    server = await one_server(world)
    alice, bob, carol, dan = [await server.user(name) for name in ("alice", "bob", "carol", "dan")]
    for steps in (["join"], ["join", "leave", "join"]):
        room = await room_of(alice, bob, carol, name="Vault")
        await carol.must("POST", f"/rooms/{escape(room)}/leave", {})
        await bob.must("POST", f"/rooms/{escape(room)}/leave", {})
        await dan.must("POST", f"/rooms/{escape(room)}/join", {})
        since = (await sync(carol, wish=LAZY))["next_batch"]
        for step in steps:
            await carol.must("POST", f"/rooms/{escape(room)}/{step}", {})
        state = (await sync(carol, since, LAZY))["rooms"]["join"][room]["state"]["events"]
        told = {it["state_key"]: it["content"].get("membership") for it in state}
        expect([told.get(bob.id), told.get(dan.id)] == ["leave", "join"], f"after {steps} she is told only {told}")


run(story)
