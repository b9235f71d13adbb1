"""After the database was away "the process carries on", a purged room is erased, and the budget is kept.

The connections to PostgreSQL break for a second while a purged room is being erased in the background.
Afterwards another room grows to twice the disk budget.
"""

import asyncio
import base64
import os

from _disks import CONTROL, NO_RATE_LIMITS, Proxy, must, postgres
from case import expect, run
from events import escape
from world import CLIENT_PORT, need, until

BUDGET = 'retention.disk_budget_mib = 64\nretention.messages_at_least = "1s"\nmedia.total_quota_mib = 16\n'


async def story(world):
    async with postgres(world) as cluster:
        proxy = await Proxy(cluster).start()
        home = await world.server(top=NO_RATE_LIMITS + BUDGET + f'storage.url = "{proxy.url}"\nstorage.space_mib = 40000\n')
        alice = await home.user("alice")
        spam, busy = await alice.create_room("private_chat"), await alice.create_room("private_chat")

        async def chat(room, count, size):
            for _ in range(count // 20):
                await asyncio.gather(*(alice.say(room, base64.b64encode(os.urandom(size)).decode()) for _ in range(20)))

        async def purge_status():
            url = f"http://{home.address}:{CLIENT_PORT}/_synapse/admin/v2/rooms/{escape(spam)}/delete_status"
            token = (home.data / "operator.token").read_text().strip()
            return (await world.http("good.test", "GET", url, None, {"Authorization": f"Bearer {token}"})).body["results"][0]["status"]

        await chat(spam, 3000, 100)
        await asyncio.to_thread(must, home, "rooms", "purge", spam)
        await home.stop()
        await home.start()
        if not CONTROL:
            need(await purge_status() != "complete", "the purge was over too soon")
            proxy.is_cut = True
            proxy.drop_all()
            await asyncio.sleep(1)
            proxy.is_cut = False
        await asyncio.sleep(3)

        first = await alice.say(busy, "the oldest")
        await chat(busy, 10000, 10000)

        async def has_expired():
            return (await alice.call("GET", f"/rooms/{escape(busy)}/event/{escape(first)}")).status == 404

        is_kept_to = await until(has_expired, 30)
        status = await purge_status()
        expect(is_kept_to and status == "complete", f"the purge is \"{status}\", and after 127 MiB of messages under a budget "
               f"of 64 MiB the oldest has {'' if is_kept_to else 'not '}expired")


run(story, 170)
