"""The cache keeps to `cache_mib`. A small server allows it 10 MiB. Its user opens another server's video of 40."""

import os

from _chat import CONTROL
from _operating import download, upload
from case import expect, run


async def story(world):
    home, away = await world.server("wade.home.test", top="media.cache_mib = 10"), await world.server("wade.away.test")
    alice, bob = await away.user("alice"), await home.user("bob")
    await download(home, bob, await upload(alice, os.urandom((8 if CONTROL else 40) << 20)))
    held = sum(file.stat().st_size for file in (home.data / "media").rglob("*") if file.is_file()) >> 20
    expect(held <= 10, f"a cache of 10 MiB holds {held}")


run(story)
