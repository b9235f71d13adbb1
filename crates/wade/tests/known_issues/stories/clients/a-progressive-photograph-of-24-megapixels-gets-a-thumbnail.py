"""A progressive JPEG may have 25 megapixels if its colour is subsampled. This one has 24, subsampled 4:2:2 as
cameras do it. The control is the same picture in 4:2:0.
"""

import struct

from _chat import CONTROL, call, one_server
from case import expect, run
from world import CLIENT_PORT, succeeded

WIDTH, HEIGHT = 6000, 4000


def grey_picture(across, down):
    """Its only scan has one zero bit for each block."""
    def segment(marker, body):
        return struct.pack(">BBH", 0xFF, marker, len(body) + 2) + body

    frame = struct.pack(">BHHB", 8, HEIGHT, WIDTH, 3) + bytes([1, across << 4 | down, 0, 2, 0x11, 0, 3, 0x11, 0])
    blocks = WIDTH // (8 * across) * (HEIGHT // (8 * down)) * (across * down + 2)
    return b"".join([b"\xff\xd8", segment(0xDB, bytes([0] + [1] * 64)), segment(0xC2, frame), segment(0xC4, bytes([0, 1] + [0] * 16)),
                     segment(0xDA, bytes([3, 1, 0, 2, 0, 3, 0, 0, 0, 0])), bytes(-(-blocks // 8)), b"\xff\xd9"])


async def story(world):
    server = await one_server(world)
    bob = await server.user("bob")
    upload = await world.http(bob.source, "POST", f"http://{server.address}:{CLIENT_PORT}/_matrix/media/v3/upload",
                              grey_picture(2, 2 if CONTROL else 1), {"Authorization": f"Bearer {bob.token}", "Content-Type": "image/jpeg"})
    uri = succeeded(upload, "the upload")["content_uri"].removeprefix("mxc://")
    answer = await call(bob, "GET", f"/v1/media/thumbnail/{uri}?width=320&height=240&method=scale")
    expect(answer.status == 200, f"the thumbnail gave {answer.status} {answer.body.get('errcode')}")


run(story)
