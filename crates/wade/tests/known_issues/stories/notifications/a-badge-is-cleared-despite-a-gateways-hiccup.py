"""A gateway takes the first of two notifications, and answers 503 for a few seconds. Meanwhile the user reads the room
on another device. The gateway must then be told that nothing is unread. In the control it never fails.
"""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Gateway, account, in_room, join
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS + f'push.allow_ips = ["{world.subnet}.0/24"]')
    alice, bob, gateway = await account(home, "alice"), await account(home, "bob"), await Gateway().open(world)
    room = await alice.create_room("public_chat")
    await join(bob, room)
    await gateway.serve(bob, format="event_id_only")
    await asyncio.sleep(2)
    gateway.takes = 99 if CONTROL else 1
    # A pusher pauses after each look, so the next two messages are found together.
    await bob.say(room, "anybody here?")
    await asyncio.sleep(0.1)
    said = [await alice.say(room, text) for text in ("yes", "what is it?")]
    need(await until(lambda: gateway.heard and gateway.heard[-1]["counts"]["unread"] == 1, 10), "nothing was pushed")
    await bob.must("POST", in_room(room, f"receipt/m.read/{escape(said[-1])}"), {})
    await asyncio.sleep(3)
    gateway.takes = 99
    expect(await until(lambda: not gateway.heard[-1]["counts"].get("unread"), 40), "40 s after the gateway is back the phone's badge is still 1")


run(story)
