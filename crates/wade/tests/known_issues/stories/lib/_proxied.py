"""What the cases in this folder share: real servers behind reverse proxies that can be slow, down, or lose answers."""

import asyncio
import contextlib
import json
import logging
import os
import shutil
import ssl
import subprocess

import aiohttp
from aiohttp import web
from yarl import URL

from events import JOIN_RULES, MEMBER, MESSAGE, escape
from world import PEER_PORT, need, succeeded, until

CONTROL = bool(os.environ.get("CONTROL"))
DOWN, ANSWER_LOST = "down", "answer lost"
logging.getLogger("aiohttp").setLevel(logging.CRITICAL)


class Net:
    """Servers `wade.w1.test`, `wade.w2.test`, ... A rule takes the asker, the asked and the path, and gives None, DOWN,
    ANSWER_LOST or the seconds by which the request is late."""

    def __init__(self, world):
        self.world, self.servers, self.rules = world, {}, []

    async def start(self, count, top="", federation=lambda n: ""):
        world, hosts = self.world, [f"wade.w{n + 1}.test" for n in range(count)]
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(world.folder / "leaf.pem", world.folder / "leaf.key")
        for a, host in enumerate(hosts):
            world.clients[a] = aiohttp.ClientSession(
                auto_decompress=False, skip_auto_headers=["Accept-Encoding", "Content-Type"], timeout=aiohttp.ClientTimeout(),
                connector=aiohttp.TCPConnector(ssl=world.tls, limit=0, local_addr=(world.address(host), 0)))
            for b, other in enumerate(hosts):
                runner = web.ServerRunner(web.Server(lambda r, a=a, b=b: self._carry(a, b, r), access_log=None,
                                                     auto_decompress=False, max_line_size=1 << 16))
                await runner.setup()
                await web.TCPSite(runner, world.address(other), PEER_PORT + 1 + a, ssl_context=tls).start()
        for a, host in enumerate(hosts):
            routes = ", ".join(f'"{it}:{PEER_PORT}" = "{world.address(it)}:{PEER_PORT + 1 + a}"' for it in hosts)
            self.servers[a] = await world.server(host, top=f'log = "{os.environ.get("CASE_LOG", "info")}"\n{top}',
                                                 federation=f"hosts = {{ {routes} }}\n{federation(a)}")
        return list(self.servers.values())

    def rule(self, rule):
        """Gives the function that ends it."""
        self.rules.append(rule)
        return lambda: self.rules.remove(rule)

    def cut(self, one, *others, fault=DOWN):
        return self.rule(lambda a, b, _: fault if one in (a, b) and (not others or a in others or b in others) else None)

    async def _carry(self, a, b, request):
        with contextlib.suppress(aiohttp.ClientError, OSError, KeyError):
            def faults():
                return [rule(self.servers[a], self.servers[b], request.path) for rule in self.rules]
            body, met = await request.content.read(), faults()
            await asyncio.sleep(sum(it for it in met if isinstance(it, (int, float))))
            if DOWN not in met:
                url = URL(f"https://{self.servers[b].address}:{PEER_PORT}{request.raw_path}", encoded=True)
                async with self.world.clients[a].request(request.method, url, data=body or None, headers=passed(request)) as theirs:
                    if ANSWER_LOST not in met:
                        ours = web.StreamResponse(status=theirs.status, headers=passed(theirs))
                        await ours.prepare(request)
                        async for data in theirs.content.iter_any():
                            if DOWN in faults():
                                raise OSError
                            await ours.write(data)
                        return ours
        if request.transport:
            request.transport.abort()
        return web.Response(status=502)


def passed(message):
    return [(k, v) for k, v in message.headers.items() if k.lower() not in ("transfer-encoding", "connection")]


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


def path(room, *more):
    return "/".join(["/rooms", *map(escape, (room, *more))])


def setting(kind, **content):
    return {"type": kind, "state_key": "", "content": content}


def restricted_to(space, rule="restricted"):
    return setting(JOIN_RULES, join_rule=rule, allow=[{"type": "m.room_membership", "room_id": space}])


async def put_state(user, room, kind, content, key=""):
    return (await user.must("PUT", path(room, "state", kind, key), content))["event_id"]


async def act(user, room, verb, target=None):
    return await user.must("POST", path(room, verb), {"user_id": target.id} if target else {})


async def knock(user, room, *via):
    return await user.call("POST", f"/knock/{escape(room)}?" + "&".join(f"via={escape(it.name)}" for it in via), {})


async def join(user, room, *via):
    """Returns once the state is full."""
    succeeded(await user.try_join(room, *(server.name for server in via)), f"{user.id}'s join")
    return await user.state(room)


async def membership(reader, room, user):
    return (await reader.call("GET", path(room, "state", MEMBER, user.id))).body.get("membership")


async def has(reader, room, user, wanted, seconds=20):
    async def is_so():
        return await membership(reader, room, user) == wanted
    return await until(is_so, seconds, 0.1)


async def learns(reader, room, user, wanted, seconds=20):
    need(await has(reader, room, user, wanted, seconds), f"{reader.id} never saw {user.id}'s {wanted}")


async def texts(user, room):
    events = (await user.call("GET", path(room, "messages") + "?dir=b&limit=100")).body.get("chunk", [])
    return [event["content"].get("body") for event in events if event["type"] == MESSAGE]


async def section(user, room):
    """Where a first sync has the room."""
    rooms = (await user.must("GET", "/sync?filter=" + escape(json.dumps({"room": {"include_leave": True}})))).get("rooms", {})
    return next((name for name in ("invite", "knock", "join", "leave") if room in rooms.get(name, {})), None)
