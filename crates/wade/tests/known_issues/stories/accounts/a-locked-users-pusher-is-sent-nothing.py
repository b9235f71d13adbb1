"""A locked user can only log out.
A thief has set a pusher on Ada's account. The operator locks it, and Bob then writes to her."""

import asyncio

from aiohttp import web

from _access import CONTROL, must
from case import expect, run
from world import need, succeeded, until


async def story(world):
    pushed, address = [], (world.address("evil.test"), 29601)

    async def gateway(request):
        pushed.append(await request.text())
        return web.json_response({"rejected": []})

    runner = web.ServerRunner(web.Server(gateway, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, *address).start()
    home = await world.server(top=f'push.allow_ips = ["{address[0]}/32"]')
    ada, bob = await home.user("ada"), await home.user("bob")
    room = await bob.create_room("private_chat", invite=[ada.id])
    succeeded(await ada.try_join(room), "Ada's join")
    await ada.must("POST", "/pushers/set", {
        "kind": "http", "app_id": "app", "pushkey": "key", "app_display_name": "App", "device_display_name": "Phone",
        "lang": "en", "data": {"url": "http://%s:%d/_matrix/push/v1/notify" % address}})
    await bob.say(room, "hello")
    need(await until(lambda: pushed, 10), "nothing is pushed")

    await must(home, "users", "reset-password" if CONTROL else "lock", "ada")
    need((await ada.call("GET", "/sync")).status == 401, "she can still sync")
    await bob.say(room, "the new secret")
    await asyncio.sleep(5)
    expect(all("the new secret" not in push for push in pushed), "her sync gets 401, but her pusher was sent the text of Bob's new message")


run(story)
