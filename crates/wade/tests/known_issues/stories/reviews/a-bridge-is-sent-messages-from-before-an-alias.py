"""A bridge that follows aliases is sent only what is said while a room has one.

The bridge refuses a transaction, which holds up all later ones. Meanwhile a private room has a message, and then gets an alias.
"""

import json

from aiohttp import web

from case import expect, run
from events import escape
from world import need, until

PORT = 29900


async def story(world):
    offered, is_up = [], False

    async def bridge(request):
        offered.extend(event["content"].get("body") for event in json.loads(await request.read() or "{}").get("events", []))
        return web.json_response({}, status=200 if is_up else 503)

    runner = web.ServerRunner(web.Server(bridge, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, world.address("good.test"), PORT).start()
    (world.folder / "bridge.yaml").write_text(json.dumps({
        "id": "bridge", "url": f"http://{world.address('good.test')}:{PORT}", "as_token": "as", "hs_token": "hs",
        "sender_localpart": "bot", "namespaces": {"aliases": [{"regex": "#logged_.*", "exclusive": False}]}}))
    home = await world.server(top='appservices.registrations = ["bridge.yaml"]')
    alice = await home.user("alice")
    public = await alice.create_room("public_chat", room_alias_name="logged_public")
    await alice.say(public, "hello")
    need(await until(lambda: offered, 40), "the bridge was offered nothing")

    private = await alice.create_room("private_chat")
    await alice.say(private, "before")
    await alice.must("PUT", f"/directory/room/{escape(f'#logged_private:{home.name}')}", {"room_id": private})
    await alice.say(private, "after")
    is_up = True
    need(await until(lambda: "after" in offered, 90), "the bridge did not catch up")
    expect("before" not in offered, "the bridge was sent a message from before the alias")


run(story)
