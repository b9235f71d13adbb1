"""Several real servers, Wade and Synapse, whose links can be cut one by one, and what their users do."""

import asyncio
import contextlib
import functools
import json
import os
import ssl

import aiohttp
from aiohttp import web
from yarl import URL

from _real import Community, Link, Synapse
from events import MEMBER, MESSAGE, escape
from world import HOSTS, PEER_PORT, domain_of, need, succeeded, until

CONTROL = bool(os.environ.get("CONTROL"))
VISIBILITY = "m.room.history_visibility"


class Mesh(Community):
    DOMAINS = ("home.test", "away.test", "w1.test", "w2.test", "w3.test", "w4.test", "w5.test")

    async def wade(self, domain, top="", federation=""):
        level = os.environ.get("CASE_LOG", "info")
        return await super().wade(f"wade.{domain}.test", top=f'limits.rate_limits = false\nlog = "{level}"\n{top}',
                                  federation=federation)

    async def synapse(self, domain="w1", **settings):
        eager = {"federation": {"destination_min_retry_interval": "1s", "destination_retry_multiplier": 1,
                                "destination_max_retry_interval": "2s", "max_long_retry_delay": "1s",
                                "max_short_retry_delay": "1s"},
                 "rc_federation": {"sleep_limit": 10000, "reject_limit": 10000, "concurrent": 50}}
        server = Synapse(self.world, f"synapse.{domain}.test", await self._view_from(f"{domain}.test"), {**eager, **settings})
        self.world.servers.append(server)
        await server.start()
        return server


def setting(kind, **content):
    return {"type": kind, "state_key": "", "content": content}


async def put_state(user, room, kind, content, key=""):
    return (await user.must("PUT", f"/rooms/{escape(room)}/state/{kind}/{escape(key)}", content))["event_id"]


async def act(user, room, verb, target=None):
    return await user.must("POST", f"/rooms/{escape(room)}/{verb}", {"user_id": target.id} if target else {})


async def join(user, room, *via):
    """Returns once the state is full."""
    succeeded(await user.try_join(room, *(server.name for server in via)), f"{user.id}'s join")
    return await user.state(room)


async def membership(reader, room, user):
    answer = await reader.call("GET", f"/rooms/{escape(room)}/state/{MEMBER}/{escape(user.id)}")
    return answer.body.get("membership")


async def learns(reader, room, user, wanted, seconds=20):
    async def has():
        return await membership(reader, room, user) == wanted
    need(await until(has, seconds), f"{reader.id} never saw {user.id}'s {wanted}")


async def scroll(user, room, start=None, to=None, limit=50, pages=400, seconds=100):
    """Newest first, and whether the end was reached."""
    events = []
    for _ in range(pages):
        bounds = "".join(f"&{name}={escape(token)}" for name, token in (("from", start), ("to", to)) if token)
        answer = await user.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit={limit}{bounds}", seconds=seconds)
        if answer.status == 200:
            events += answer.body["chunk"]
            if not (start := answer.body.get("end")):
                return events, True
        if answer.status == 403:
            break
        if not answer.body.get("chunk"):
            await asyncio.sleep(0.25)
    return events, False


def texts(events):
    return [event["content"].get("body") for event in events if event["type"] == MESSAGE]


async def sync(user, since=None, timeout=0, lazy=True, limit=50, more=""):
    wish = escape(json.dumps({"room": {"timeline": {"limit": limit}, "state": {"lazy_load_members": lazy}}}))
    return await user.must("GET", f"/sync?timeout={timeout}&filter={wish}{more}" + (f"&since={escape(since)}" if since else ""))


class Proxied(Mesh):
    """Each link is a reverse proxy. `meddle(source, target, request)` may wait, or give an answer of its own."""

    async def meddle(self, source, target, request):
        return None

    async def _view_from(self, host):
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(self.world.folder / "leaf.pem", self.world.folder / "leaf.key")
        source, view = domain_of(host), {domain: self.world.address(domain) for domain in HOSTS}
        if "proxy" not in self.world.clients:
            self.world.clients["proxy"] = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self.world.tls, limit=0, keepalive_timeout=4), auto_decompress=False,
                timeout=aiohttp.ClientTimeout(total=None), skip_auto_headers=("Accept-Encoding",))
        for other, domain in enumerate(self.DOMAINS):
            link = self.links[source, domain] = Link(view[domain])
            view[domain] = f"{self.world.subnet}.{100 + 10 * self.DOMAINS.index(source) + other}"
            runner = web.ServerRunner(web.Server(functools.partial(self._pass_on, source, domain, link), access_log=None))
            await runner.setup()
            await web.TCPSite(runner, view[domain], PEER_PORT, ssl_context=context).start()
        return view

    async def _pass_on(self, source, target, link, request):
        open_call = type("Call", (), {"transport": request.transport})
        try:
            body = await request.content.read()
            if link.is_cut or request.transport is None:
                raise OSError
            link.writers.add(open_call)
            if (own := await self.meddle(source, target, request)) is not None and own != "lose the answer":
                return own
            headers = {name: value for name, value in request.headers.items() if name.lower() != "transfer-encoding"}
            url = URL(f"https://{link.target}:{PEER_PORT}{request.raw_path}", encoded=True)
            async with self.world.clients["proxy"].request(request.method, url, data=body or None, headers=headers) as far:
                if own is not None:
                    raise OSError
                kept = {name: value for name, value in far.headers.items() if name.lower() not in ("transfer-encoding", "connection")}
                answer = web.StreamResponse(status=far.status, headers=kept)
                await answer.prepare(request)
                async for data in far.content.iter_any():
                    await answer.write(data)
                return answer
        except (OSError, aiohttp.ClientError, RuntimeError):
            with contextlib.suppress(AttributeError):
                request.transport.abort()
            return web.Response(status=502)
        finally:
            link.writers.discard(open_call)


async def read_on(user, room, event):
    """Opens a link to `event` and pages forwards, until there is no `end` or a hundred pages in a row are empty."""
    around = await user.must("GET", f"/rooms/{escape(room)}/context/{escape(event)}?limit=10")
    events, token, empty = [around["event"], *around["events_after"]], around.get("end"), 0
    while token and empty < 100:
        page = await user.must("GET", f"/rooms/{escape(room)}/messages?dir=f&limit=50&from={escape(token)}")
        events, token, empty = events + page["chunk"], page.get("end"), 0 if page["chunk"] else empty + 1
    return events
