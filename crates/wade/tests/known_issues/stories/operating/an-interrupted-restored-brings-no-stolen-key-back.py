"""A dump from before a rotation is restored. `wade restored` is killed just before it stores the data folder's newer key,
and is run again. CONTROL=1 leaves the killed run out."""

import asyncio
import contextlib

from _dumps import Database, keys_of
from _moving import CONTROL, must, postgres
from case import expect, run
from world import need, until


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        home = await world.server(top=f'storage.url = "{database.url}"')
        (stolen,), _ = await keys_of(home)
        database.dump()
        await home.stop()
        must(home, "rotate-key")
        await home.start()
        (good,), _ = await keys_of(home)
        await home.stop()
        database.restore()

        if not CONTROL:
            async def carry(source, sink):
                with contextlib.suppress(OSError):
                    while data := await source.read(1 << 16):
                        if b"INSERT INTO wade_secrets" in data:
                            command.kill()
                            break
                        sink.write(data)
                sink.close()

            async def proxy(from_wade, to_wade):
                from_database, to_database = await asyncio.open_connection(cluster.address[1], 29432)
                await asyncio.gather(carry(from_wade, to_database), carry(from_database, to_wade))

            await asyncio.start_server(proxy, cluster.address[1], 29433)
            settings = home.config.read_text()
            home.config.write_text(settings.replace(":29432", ":29433"))
            command = home.command("restored")
            need(await until(command.poll, 30) == -9, "the command was not killed")
            home.config.write_text(settings)
        must(home, "restored")
        await home.start()
        in_use, retired = await keys_of(home)
        expect((in_use, retired) == ([good], [stolen]), f"the stolen key is in use: {stolen in in_use}; the good one is retired: {good in retired}")


run(story)
