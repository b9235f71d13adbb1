"""A transaction that nobody has signed cannot fill the disk of the data folder.

On PostgreSQL its file was measured against the database's space, though it lies in the data folder. CONTROL=1 is on SQLite.
"""

import asyncio
import contextlib
import shutil

from _disks import CONTROL, postgres, small_disk
from case import expect, run
from world import PEER_PORT, until


async def story(world):
    async with postgres(world) as cluster:
        with small_disk(world, 48):
            home = await world.server(top="" if CONTROL else f'storage.url = "{cluster.url}"\nstorage.space_mib = 10000')
            member = world.peer("member.good.test")
            await member.join(home, await (await home.user("ada")).create_room("public_chat"))
            free = shutil.disk_usage(home.data).free
            reader, writer = await asyncio.open_connection(home.address, PEER_PORT, ssl=world.tls)
            writer.write(f'PUT /_matrix/federation/v1/send/1 HTTP/1.1\r\nHost: {home.name}\r\nContent-Length: {free}\r\n'
                         f'Authorization: {member.authorization(home, "GET", "/another")}\r\n\r\n'.encode())
            answer = asyncio.create_task(reader.read(100))
            with contextlib.suppress(OSError):
                for _ in range((free >> 16) - 1):
                    writer.write(bytes(1 << 16))
                    await writer.drain()
            await until(lambda: answer.done() or shutil.disk_usage(home.data).free < 1 << 20, 60)
            left = shutil.disk_usage(home.data).free
            writer.transport.abort()
            await asyncio.gather(answer, return_exceptions=True)
            await home.stop()
            expect(left > free // 4, f"the disk has {left >> 10} KiB left")


run(story)
