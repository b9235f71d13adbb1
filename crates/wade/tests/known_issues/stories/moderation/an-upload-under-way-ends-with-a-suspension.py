"""A suspended or deactivated user uploads nothing, and all of a user's uploads go into quarantine.
Eve reserves a file, posts its URI, and uploads slowly. The operator suspends her, quarantines her files and deactivates her."""

import asyncio

from _access import CONTROL, must
from case import expect, run
from world import CLIENT_PORT, succeeded


async def story(world):
    home = await world.server()
    ada, eve = await home.user("ada"), await home.user("eve")
    media, hers = f"http://{home.address}:{CLIENT_PORT}/_matrix/media", {"Authorization": f"Bearer {eve.token}"}
    name = succeeded(await world.http("good.test", "POST", media + "/v1/create", b"{}", hers), "reserving")["content_uri"][6:]

    async def slowly():
        for _ in range(16):
            yield b"x" * 65536
            await asyncio.sleep(0.5)

    headers = {**hers, "Content-Type": "application/octet-stream", "Content-Length": str(16 * 65536)}
    upload = asyncio.create_task(world.http("good.test", "PUT", f"{media}/v3/upload/{name}", slowly(), headers))
    await (upload if CONTROL else asyncio.sleep(1))
    for command in (("users", "suspend"), ("media", "quarantine"), ("users", "deactivate")):
        await must(home, *command, "eve")
    uploaded, fetched = await upload, await home.client("GET", f"/v1/media/download/{name}?timeout_ms=1000", token=ada.token)
    expect(fetched.status != 200, f"her upload ended with {uploaded.status} after all three commands, and Ada is served its {fetched.size} bytes")


run(story)
