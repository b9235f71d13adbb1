"""On a full disk reads go on. Needs root. CONTROL=1 leaves the disk free."""

import asyncio

from _disks import CONTROL, NO_RATE_LIMITS, small_disk, use_up_the_log
from case import expect, run
from world import succeeded


async def story(world):
    with small_disk(world, 24) as disk:
        home = await world.server(top=NO_RATE_LIMITS + "client.access_token_lifetime_s = 2")
        alice = await home.user("alice")
        wish = {"username": "bob", "password": "a-long-one-123", "refresh_token": True, "auth": {"type": "m.login.dummy"}}
        bob = succeeded(await home.client("POST", "/v3/register", wish), "registering")
        if not CONTROL:
            disk.fill()
            await use_up_the_log(alice)
        await asyncio.sleep(2.2)
        fresh = await home.client("POST", "/v3/refresh", {"refresh_token": bob["refresh_token"]})
        sync = await home.client("GET", "/v3/sync", token={**bob, **fresh.body}["access_token"])
        expect(sync.status == 200, f"/refresh gives {fresh.status} and /sync {sync.status}")


run(story)
