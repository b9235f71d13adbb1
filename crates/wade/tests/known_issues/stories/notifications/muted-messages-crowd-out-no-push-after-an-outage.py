"""Bob's push gateway is down. Alice asks him something. He then mutes the room during a quarrel of forty messages, and unmutes it.
When the gateway is back, the question must be pushed. In the control all but three go to another room."""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Gateway, account, join
from case import expect, run
from events import escape
from world import until


async def story(world):
    home = await world.server(top=NO_RATE_LIMITS + f'push.allow_ips = ["{world.subnet}.0/24"]')
    alice, bob, gateway = await account(home, "alice"), await account(home, "bob"), await Gateway().open(world)
    room = await alice.create_room("public_chat")
    elsewhere = await alice.create_room("public_chat")
    await join(bob, room)
    await gateway.serve(bob)
    await asyncio.sleep(2)
    gateway.takes = 0
    question = await alice.say(room, "can you come?")
    await asyncio.sleep(1.3)
    await bob.must("PUT", f"/pushrules/global/room/{escape(room)}", {"actions": []})
    for n in range(40):
        await alice.say(elsewhere if CONTROL and n > 2 else room, f"tabs, I say {n}")
    await bob.must("DELETE", f"/pushrules/global/room/{escape(room)}")
    await asyncio.sleep(1)
    gateway.takes = 99
    expect(await until(lambda: any(it.get("event_id") == question for it in gateway.heard), 30),
           f"the question was not pushed; the phone got {len(gateway.heard)} pushes")


run(story, 60)
