"""Bob mutes a room during a quarrel, and unmutes it afterwards. Rightly, nothing is pushed.
Then the server is restarted, and his phone gets a push for each message of the quarrel.
"""

import asyncio

from aiohttp import web

from _chat import CONTROL, one_server, restart, room_of
from case import expect, run
from events import escape
from world import need, until

GATEWAY_PORT = 29080


async def story(world):
    pushed = []

    async def take(request):
        pushed.append((await request.json())["notification"].get("event_id"))
        return web.json_response({"rejected": []})

    gateway = web.ServerRunner(web.Server(take, access_log=None))
    await gateway.setup()
    await web.TCPSite(gateway, world.address("good.test"), GATEWAY_PORT).start()
    server = await one_server(world, top=f'push.allow_ips = ["{world.subnet}.0/24"]')
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    await bob.must("POST", "/pushers/set", {
        "kind": "http", "app_id": "app", "pushkey": "phone", "app_display_name": "App", "device_display_name": "Phone", "lang": "en",
        "data": {"url": f"http://{world.address('good.test')}:{GATEWAY_PORT}/_matrix/push/v1/notify"}})
    await bob.must("PUT", f"/pushrules/global/room/{escape(room)}", {"actions": []})
    muted = {await alice.say(room, f"tabs, I say {n}") for n in range(15)}
    await asyncio.sleep(2)
    await bob.must("DELETE", f"/pushrules/global/room/{escape(room)}")
    await asyncio.sleep(2)
    need(not muted & set(pushed), "muted messages were pushed before the restart")
    if not CONTROL:
        await restart(server)
    news = await alice.say(room, "peace")
    need(await until(lambda: news in pushed, 20), "the pusher does not work")
    expect(not muted & set(pushed), f"{len(muted & set(pushed))} of {len(muted)} muted messages were pushed")


run(story)
