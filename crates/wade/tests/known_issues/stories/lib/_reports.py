"""Real neighbours, short forms of the client API, and mocks of a gateway and a bridge."""

import asyncio
import hmac
import json
import os
import subprocess

from aiohttp import web

from _operating import NO_RATE_LIMITS, Postgres, postgres  # noqa: F401
from _real import ENCRYPTED, INSTALLED, LAUNCHER, PASSWORD, Community, Synapse, account, history  # noqa: F401
from events import Key, b64, canonical, escape
from world import CLIENT_PORT, User, need, politely, succeeded, until

CONTROL = bool(os.environ.get("CONTROL"))
# With ON_SYNAPSE=1 the cases that use `subject` play their story on Synapse, for comparison.
ON_SYNAPSE = bool(os.environ.get("ON_SYNAPSE"))
SLIDING = "/unstable/org.matrix.simplified_msc3575/sync"


async def subject(world, top=""):
    if ON_SYNAPSE:
        return await Community(world).synapse()
    return await world.server(top=NO_RATE_LIMITS + top)


class SynapseOnPostgres(Synapse):
    def command(self, *_):
        driver = INSTALLED / "psycopg"
        (self.data / "synapse.yaml").write_text(json.dumps(self.settings))
        with self.log.open("a") as log:
            return subprocess.Popen([self.python, "-c", LAUNCHER, json.dumps(self.view), "--config-path", "synapse.yaml"],
                                    stdout=log, stderr=log, cwd=self.data, env={"PYTHONPATH": str(driver)})


async def synapse_on(cluster, community, **settings):
    """Synapse on the database that its makers ask for in production."""
    need(cluster.run("createdb", *cluster.address, "-U", "wade", "-T", "template0", "--locale=C", "-E", "UTF8", "synapse"), "createdb failed")
    database = {"name": "psycopg2", "args": {"host": cluster.address[1], "port": int(cluster.address[3]), "user": "wade", "dbname": "synapse"}}
    server = SynapseOnPostgres(community.world, "synapse.w1.test", await community._view_from("w1.test"), {"database": database, **settings})
    community.world.servers.append(server)
    await server.start()
    return server


def in_room(room, rest):
    return f"/rooms/{escape(room)}/{rest}"


async def try_send(user, room, kind, content, query=""):
    return await user.call("PUT", in_room(room, f"send/{escape(kind)}/{os.urandom(8).hex()}{query}"), content)


async def send(user, room, kind, content, query=""):
    return succeeded(await try_send(user, room, kind, content, query), f"sending {kind}")["event_id"]


async def set_state(user, room, kind, content, key=""):
    return (await user.must("PUT", in_room(room, f"state/{escape(kind)}/{escape(key)}"), content))["event_id"]


async def join(user, room, *via):
    succeeded(await user.try_join(room, *(server.name for server in via)), f"{user.id}'s join")
    await user.state(room)


async def sync(user, since=None, wait=0, **wanted):
    query = f"timeout={wait}" + (f"&since={escape(since)}" if since else "")
    # An unknown key keeps a server from repeating a cached answer.
    return await user.must("GET", f"/sync?{query}&filter={escape(json.dumps({**wanted, 'x.y': os.urandom(4).hex()}))}")


async def slide(user, body, pos=None, wait=0):
    query = f"?timeout={wait}" + (f"&pos={escape(pos)}" if pos else "")
    return succeeded(await user.server.client("POST", SLIDING + query, body, user.token), "a sliding sync")


async def other(user, method, path, body=None):
    """A request outside `/v3`."""
    return await user.server.client(method, path, body, user.token)


async def log_in(user, **more):
    wish = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": user.id}, "password": PASSWORD, **more}
    made = succeeded(await politely(lambda: user.server.client("POST", "/v3/login", wish)), "logging in")
    device = User(user.server, user.id, made["access_token"], user.source)
    device.device, device.login = made["device_id"], made
    return device


def signed(value, user_id, key):
    bare = {name: it for name, it in value.items() if name not in ("signatures", "unsigned")}
    signatures = value.get("signatures", {})
    return {**value, "signatures": {**signatures, user_id: {**signatures.get(user_id, {}), key.id: key.sign(canonical(bare))}}}


async def new_device(user, **more):
    """A login that has published its identity keys."""
    device = await log_in(user, **more)
    device.key = Key(user.id, f"ed25519:{device.device}")
    device.keys = signed({"user_id": user.id, "device_id": device.device, "algorithms": ["m.olm.v1.curve25519-aes-sha2", "m.megolm.v1.aes-sha2"],
                          "keys": {device.key.id: device.key.public["key"], f"curve25519:{device.device}": b64(os.urandom(32))}}, user.id, device.key)
    await device.must("POST", "/keys/upload", {"device_keys": device.keys})
    return device


async def keys_of(asker, user):
    return await asker.must("POST", "/keys/query", {"device_keys": {user.id: []}})


async def devices_of(asker, user):
    return set((await keys_of(asker, user))["device_keys"].get(user.id, {}))


async def mock(world, port, handle):
    """A plain HTTP server on the world's addresses. Gives its URL."""
    runner = web.ServerRunner(web.Server(handle, access_log=None))
    await runner.setup()
    await web.TCPSite(runner, world.address("good.test"), port).start()
    return f"http://{world.address('good.test')}:{port}"


class Gateway:
    """A push gateway that `takes` so many notifications in all, and then answers 503."""

    def __init__(self):
        self.heard, self.takes = [], 99

    async def open(self, world):
        async def handle(request):
            if len(self.heard) >= self.takes:
                return web.Response(status=503)
            self.heard.append((await request.json())["notification"])
            return web.json_response({"rejected": []})
        self.url = await mock(world, 29500, handle) + "/_matrix/push/v1/notify"
        return self

    async def serve(self, user, key="phone", **data):
        await user.must("POST", "/pushers/set", {"kind": "http", "app_id": "org.example.app", "pushkey": key, "lang": "en",
                                                 "app_display_name": "App", "device_display_name": "Phone", "data": {"url": self.url, **data}})


async def try_redact(user, room, event):
    return await user.call("PUT", in_room(room, f"redact/{escape(event)}/{os.urandom(8).hex()}"), {})


async def is_heard(speaker, listener, room, seconds):
    answer = await speaker.call(*speaker.message(room, "can you hear me?"))
    return answer.status == 200 and bool(await until(lambda: listener.sees(room, answer.body["event_id"]), seconds, 1))


async def administrator(synapse, secret):
    """Gives a function that calls Synapse's admin API."""
    headers = {}

    async def call(method, path, body=None):
        url = f"http://{synapse.address}:{CLIENT_PORT}/_synapse/admin{path}"
        return await synapse.world.http("good.test", method, url, body and canonical(body), headers)

    nonce = succeeded(await call("GET", "/v1/register"), "asking for a nonce")["nonce"]
    mac = hmac.new(secret.encode(), "\0".join([nonce, "root", PASSWORD, "admin"]).encode(), "sha1").hexdigest()
    made = await call("POST", "/v1/register", {"nonce": nonce, "username": "root", "password": PASSWORD, "admin": True, "mac": mac})
    headers["Authorization"] = "Bearer " + succeeded(made, "making an admin")["access_token"]
    return call
