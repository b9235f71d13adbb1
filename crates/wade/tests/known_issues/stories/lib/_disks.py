"""A small disk that can be filled, and a proxy before PostgreSQL."""

import asyncio
import contextlib
import os
import subprocess

from _operating import NO_RATE_LIMITS, download, must, postgres, upload, wade  # noqa: F401
from case import expect
from world import need, until

CONTROL = bool(os.environ.get("CONTROL"))
BULK = "<some bulk>"


class Disk:
    def __init__(self, folder):
        self.ballast = folder / "ballast"

    def fill(self):
        with contextlib.suppress(OSError), open(self.ballast, "ab", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))

    def fill_all_but(self, size):
        self.fill()
        os.truncate(self.ballast, self.ballast.stat().st_size - size)

    def free(self):
        self.ballast.unlink(missing_ok=True)


@contextlib.contextmanager
def small_disk(world, mib, host="wade.home.test"):
    """A file system for the data folder of `host`. This needs root."""
    folder = world.folder / f"{host}.data"
    folder.mkdir()
    need(subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", folder]).returncode == 0, "cannot mount")
    try:
        yield Disk(folder)
    finally:
        subprocess.run(["umount", "--lazy", folder])


async def use_up_the_log(user):
    """SQLite's log may still have room inside its file."""
    for number in range(5000):
        if (await user.call("PUT", f"/user/{user.id}/account_data/filler", {"n": number})).status == 507:
            return
    need(False, "the disk did not get full")


async def bulky_room(user):
    """A room with 11 MB of messages, which have `BULK` on every page."""
    room = await user.create_room("private_chat")
    for _ in range(20):
        await asyncio.gather(*(user.say(room, BULK.join(os.urandom(500).hex() for _ in range(55))) for _ in range(10)))
    return room


async def expect_bulk_to_go(server):
    files = database, log = server.data / "wade.sqlite", server.data / "wade.sqlite-wal"
    has_shrunk = await until(lambda: sum(file.stat().st_size for file in files) < 4 << 20, 60)
    expect(has_shrunk, f"the database still has {database.stat().st_size >> 10} KiB, and its log {log.stat().st_size >> 10}")
    is_gone = await until(lambda: not any(BULK.encode() in file.read_bytes() for file in files), 60)
    expect(is_gone, "the messages' text is still on the disk")


class Proxy:
    """Passes connections on to PostgreSQL. `watch` is shown what goes there, and says whether answers stop coming back."""

    def __init__(self, cluster):
        self.host, self.url = cluster.address[1], cluster.url.replace("29432", "29433")
        self.watch, self.is_cut, self.ends = lambda _: False, False, set()

    async def start(self):
        self.listener = await asyncio.start_server(self._serve, self.host, 29433)
        return self

    def drop_all(self):
        for end in list(self.ends):
            end.close()

    async def _serve(self, from_wade, to_wade):
        if self.is_cut:
            return to_wade.close()
        from_database, to_database = await asyncio.open_connection(self.host, 29432)
        ends, is_mute = {to_wade, to_database}, False
        self.ends |= ends

        async def carry(source, sink):
            nonlocal is_mute
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    is_mute = is_mute or (sink is to_database and self.watch(data))
                    if sink is to_database or not is_mute:
                        sink.write(data)
                        await sink.drain()
            sink.close()

        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(carry(from_wade, to_database), carry(from_database, to_wade))
        self.ends -= ends
