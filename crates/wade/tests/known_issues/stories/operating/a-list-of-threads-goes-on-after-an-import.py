"""A client has the first page of a room's threads from Synapse, and asks for the second. CONTROL=1 leaves the move out."""

from _moving import CONTROL, Community, account, move_to_wade
from case import expect, run
from events import escape
from world import succeeded


async def story(world):
    home = await Community(world).synapse()
    ada = await account(home, "ada")
    room, roots = await ada.create_room("public_chat"), []
    for number in range(4):
        roots.append(await ada.say(room, "A root"))
        reply = {"body": "A reply", "msgtype": "m.text", "m.relates_to": {"rel_type": "m.thread", "event_id": roots[-1]}}
        await ada.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/{number}", reply)
    path = f"/v1/rooms/{escape(room)}/threads?limit=2"
    first = succeeded(await home.client("GET", path, token=ada.token), "the first page")
    if not CONTROL:
        await move_to_wade(world, home)
    second = await home.client("GET", f"{path}&from={first['next_batch']}", token=ada.token)
    expect([it["event_id"] for it in first["chunk"] + second.body.get("chunk", [])] == roots[::-1], f"the second page is {second}")


run(story)
