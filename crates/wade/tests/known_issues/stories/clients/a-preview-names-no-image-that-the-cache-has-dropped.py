"""The media cache drops a preview's image. The next reader must be given one that can be downloaded.
In the control the cache is not filled.
"""

import os
import struct
import zlib

from aiohttp import web

from _chat import CONTROL
from case import expect, run
from events import escape
from world import succeeded


def png(side):
    def chunk(kind, data):
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    rows = zlib.compress(b"".join(b"\0" + os.urandom(3 * side) for _ in range(side)))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack(">II5B", side, side, 8, 2, 0, 0, 0)) + chunk(b"IDAT", rows) + chunk(b"IEND", b"")


async def story(world):
    async def site(_):
        return web.Response(body=png(400), content_type="image/png")

    address, runner = world.address("good.test"), web.ServerRunner(web.Server(site, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, address, 27601).start()
    home = await world.server(top=f'previews.enabled = true\npreviews.allow_ips = ["{address}/32"]\nmedia.cache_mib = 2')
    ada, bob = await home.user("ada"), await home.user("bob")

    async def image(user, n):
        link = escape(f"http://{address}:27601/{n}.png")
        return succeeded(await home.client("GET", f"/v1/media/preview_url?url={link}", None, user.token), "a preview")["og:image"]

    for n in range(1 if CONTROL else 9):
        await image(ada, n)
    answer = await home.client("GET", f"/v1/media/download/{(await image(bob, 0))[6:]}", None, bob.token)
    expect(answer.status == 200, f"the image of a preview that was given just now gets {answer.status}")


run(story)
