"""A peer has missed Synapse's last answer, and repeats its transaction after the move. CONTROL=1 leaves the move out."""

from _moving import CONTROL, Community, account, move_to_wade
from case import expect, run
from world import need, succeeded, until


async def story(world):
    home, peer = await Community(world).synapse(), world.peer("hub.good.test")
    ada = await account(home, "ada")

    async def send(name):
        content = {"sender": peer.user, "type": "org.example.key", "message_id": name, "messages": {ada.id: {"*": {"name": name}}}}
        body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": [{"edu_type": "m.direct_to_device", "content": content}]}
        succeeded(await peer.request(home, "PUT", f"/v1/send/{name}", body), "a transaction")

    async def inbox():
        return [it["content"]["name"] for it in (await ada.must("GET", "/sync?timeout=0")).get("to_device", {}).get("events", [])]

    await send("old")
    need(await until(inbox, 30), "Synapse did not take the message")
    if not CONTROL:
        home = await move_to_wade(world, home)
    await send("old")
    await send("new")
    names = await inbox()
    expect(names == ["old", "new"], f"Ada gets {names}")


run(story)
