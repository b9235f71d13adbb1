"""An encrypting bridge knows Bob's devices. Bob leaves its room, logs in on a phone and comes back. A client's sync would name
him then, and so must a transaction, or the bridge never encrypts for the phone. In the control Bob logs in after coming back.
"""

import asyncio
import json

from _reports import CONTROL, ENCRYPTED, NO_RATE_LIMITS, account, in_room, join, mock, new_device
from aiohttp import web
from case import expect, run
from world import User, need, until


async def story(world):
    told = []

    async def bridge(request):
        body = await request.json()
        lists = body.get("org.matrix.msc3202.device_lists") or body.get("device_lists") or {}
        told.extend(lists.get("changed", []) + lists.get("left", []))
        return web.json_response({})

    (world.folder / "bridge.yaml").write_text(json.dumps({
        "id": "bridge", "url": await mock(world, 29900, bridge), "as_token": "a", "hs_token": "h", "sender_localpart": "bot",
        "org.matrix.msc3202": True, "receive_ephemeral": True, "namespaces": {"users": [{"regex": "@bot:.*", "exclusive": True}]}}))
    home = await world.server(top=NO_RATE_LIMITS + 'appservices.registrations = ["bridge.yaml"]')
    bot, bob = User(home, f"@bot:{home.name}", "a", "good.test"), await account(home, "bob")
    room = await bot.create_room("public_chat", initial_state=ENCRYPTED)
    await join(bob, room)
    await new_device(bob)
    need(await until(lambda: bob.id in told, 10), "the bridge was not told of the first device")
    await asyncio.sleep(2)
    told.clear()

    await bob.must("POST", in_room(room, "leave"), {})
    steps = [lambda: new_device(bob), lambda: join(bob, room)]
    for step in reversed(steps) if CONTROL else steps:
        await asyncio.sleep(2)
        await step()
    expect(await until(lambda: bob.id in told, 15), "no transaction names Bob as `changed` or `left`, though he is back with a new device")


run(story)
