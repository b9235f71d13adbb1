"""Real servers whose links can be cut, backups, and small clients."""

import asyncio
import contextlib
import json
import os
import shutil
import subprocess

from events import escape
from world import PEER_PORT, need

CONTROL = bool(os.environ.get("CONTROL"))
RELAY_PORT = 30100
SLIDING = "/unstable/org.matrix.simplified_msc3575/sync"


class Net:
    """Servers `wade.w1.test`, `wade.w2.test`, ... that reach each other through a TCP relay."""

    def __init__(self, world, count):
        self.world, self.hosts = world, [f"wade.w{n + 1}.test" for n in range(count)]
        self.refused, self.held, self.open, self.servers, self.delay = [], [], {}, [], 0

    async def start(self, settings=lambda n: {}):
        for a in range(len(self.hosts)):
            for b, host in enumerate(self.hosts):
                await asyncio.start_server(lambda r, w, a=a, b=b: self._carry(a, b, r, w), self.world.address(host), RELAY_PORT + a)
        for a, host in enumerate(self.hosts):
            routes = ", ".join(f'"{it}:{PEER_PORT}" = "{self.world.address(it)}:{RELAY_PORT + a}"' for it in self.hosts)
            own = settings(a)
            server = await self.world.server(host, top="limits.rate_limits = false\n" + own.get("top", ""),
                                             federation=f"hosts = {{ {routes} }}\n" + own.get("federation", ""))
            server.number = a
            self.servers.append(server)
        return self.servers

    async def _pump(self, pair, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                await asyncio.sleep(self.delay)
                while pair in self.held:
                    await asyncio.sleep(0.03)
                writer.write(data)
                await writer.drain()

    async def _carry(self, a, b, reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            if (a, b) in self.refused:
                return
            back, onward = await asyncio.open_connection(
                self.world.address(self.hosts[b]), PEER_PORT, local_addr=(self.world.address(self.hosts[a]), 0))
            self.open[writer] = (a, b)
            await asyncio.gather(self._pump((a, b), reader, onward), self._pump((b, a), back, writer))
            del self.open[writer]

    def cut(self, these, those=None, hold=False, both_ways=True):
        """Gives the function that mends the links."""
        those = [it for it in self.servers if it not in these] if those is None else those
        pairs = [(a.number, b.number) for a in these for b in those]
        pairs += [(b, a) for a, b in pairs] * both_ways
        table = self.held if hold else self.refused
        table.extend(pairs)
        for writer, pair in list(self.open.items()):
            if pair in self.refused:
                writer.transport.abort()
        return lambda: [table.remove(pair) for pair in pairs]


async def command(server, *arguments):
    done = await asyncio.to_thread(subprocess.run, [server.world.binary, "--config", server.config, *map(str, arguments)],
                                   text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    need(done.returncode == 0, f"`wade {arguments[0]}` failed: {done.stdout[-160:]}")


async def backup(server):
    copy = server.world.folder / f"backup-{os.urandom(4).hex()}"
    await command(server, "backup", copy)
    return copy


async def restore(server, copy):
    server.kill()
    shutil.rmtree(server.data)
    await command(server, "restore", copy)
    await server.start()


def at(room, rest=""):
    return f"/rooms/{escape(room)}{rest}"


async def sync(user, since=None, wish=None, timeout=0, extra=""):
    query = f"/sync?timeout={timeout}{extra}" + (f"&since={escape(since)}" if since else "")
    return await user.must("GET", query + (f"&filter={escape(json.dumps(wish))}" if wish else ""))


async def send(user, room, content, kind="m.room.message", query=""):
    return (await user.must("PUT", at(room, f"/send/{kind}/{os.urandom(8).hex()}{query}"), content))["event_id"]


async def scroll(user, room, start=None, to=None):
    """Newest first."""
    events = []
    for _ in range(300):
        bounds = "".join(f"&{name}={escape(token)}" for name, token in (("from", start), ("to", to)) if token)
        page = await user.must("GET", at(room, f"/messages?dir=b&limit=100{bounds}"))
        events += page["chunk"]
        if not (start := page.get("end")):
            break
        await asyncio.sleep(0 if page["chunk"] else 0.2)
    return events
