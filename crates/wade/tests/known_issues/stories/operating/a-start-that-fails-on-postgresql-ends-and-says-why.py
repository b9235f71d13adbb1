"""A start that fails on PostgreSQL ends, and says why.

Dropping the storage releases the lease, which `serve` took for its loss, and so it started over for ever.
CONTROL=1 is on SQLite.
"""

from _moving import CONTROL, postgres
from case import expect, run
from world import until


async def story(world):
    async with postgres(world) as cluster:
        home = await world.server(top="" if CONTROL else f'storage.url = "{cluster.url}"')
        await home.stop()
        home.config.write_text(home.config.read_text().replace(home.name, "other.home.test"))
        home.process = home.command("serve")
        await until(lambda: home.process.poll() is not None or home.log.read_text().count("starts over") > 2, 60)
        expect(home.process.poll() and "cannot be changed" in home.log.read_text(), f"it goes on: {home.last_words()}")


run(story)
