"""Real servers with links that can be cut, a bridge for making many users, and checks."""

import asyncio
import collections
import json
import os
import sys
import time

from events import MEMBER, MESSAGE, escape
from world import HOSTS, PEER_PORT, Server, User, need, succeeded, until

CONTROL = bool(os.environ.get("CONTROL"))
UNLIMITED = "limits.rate_limits = false"
BEGAN = time.monotonic()


def note(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, file=sys.stderr, flush=True)


def more_domains(count):
    """Call this before `run`, since the certificate names them."""
    HOSTS.update({f"s{n}.test": 100 + n for n in range(count)})


class Link:
    """The way from one server to another."""

    def __init__(self, source, target):
        self.source, self.target, self.is_cut, self.open = source, target, False, set()

    def cut(self):
        self.is_cut = True
        for writer in list(self.open):
            writer.transport.abort()

    async def carry(self, reader, writer):
        async def pump(source, sink):
            try:
                while data := await source.read(1 << 18):
                    sink.write(data)
                    await sink.drain()
            except OSError:
                pass
            sink.close()

        try:
            if self.is_cut:
                raise OSError
            far_reader, far_writer = await asyncio.open_connection(self.target, PEER_PORT, local_addr=(self.source, 0))
            self.open |= {writer, far_writer}
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
            self.open -= {writer, far_writer}
        except (OSError, asyncio.CancelledError):
            writer.transport.abort()


class Cluster:
    def __init__(self, world):
        self.world, self.links, self.servers = world, {}, []

    async def start(self, count, top=UNLIMITED, federation="", links=True):
        """`top` and `federation` may be functions of the server's number."""
        hosts = [f"wade.s{n}.test" for n in range(count)]
        for n, host in enumerate(hosts):
            routes = []
            for other in hosts if links else ():
                if other != host:
                    link = self.links[f"{host}:{PEER_PORT}", f"{other}:{PEER_PORT}"] = Link(*map(self.world.address, (host, other)))
                    await asyncio.start_server(link.carry, link.target, 28000 + n, backlog=4096)
                    routes.append(f'"{other}:{PEER_PORT}" = "{link.target}:{28000 + n}"')
            bridge = self.world.folder / f"{host}.yaml"
            bridge.write_text(json.dumps({
                "id": "crowd", "url": None, "as_token": f"as-{n}-" + "a" * 32, "hs_token": f"hs-{n}-" + "h" * 32, "rate_limited": False,
                "sender_localpart": "crowd", "namespaces": {"users": [{"exclusive": True, "regex": "@p_.*"}]}}))
            own_top, own_federation = (it(n) if callable(it) else it for it in (top, federation))
            server = Server(self.world, host, f'appservices.registrations = ["{bridge}"]\n'
                            f'metrics.listen = "{self.world.address(host)}:29009"\n{own_top}',
                            f"hosts = {{ {', '.join(routes)} }}\n{own_federation}")
            server.bridge_token = f"as-{n}-" + "a" * 32
            self.servers.append(server)
            self.world.servers.append(server)
        await each(self.servers, lambda server: server.start(), 8)
        return self.servers

    def cut(self, some, others):
        for one in some:
            for other in others:
                self.links[one.name, other.name].cut()
                self.links[other.name, one.name].cut()

    def heal(self):
        for link in self.links.values():
            link.is_cut = False


class Puppet(User):
    """A user of the bridge."""

    async def call(self, method, path, body=None, seconds=60):
        return await super().call(method, f"{path}{'&' if '?' in path else '?'}user_id={escape(self.id)}", body, seconds)


async def each(items, work, at_once=32):
    items, results = list(items), {}
    queue = iter(enumerate(items))

    async def worker():
        for n, item in queue:
            results[n] = await work(item)

    await asyncio.gather(*(worker() for _ in range(at_once)))
    return [results[n] for n in range(len(items))]


async def puppets(server, count, prefix=""):
    async def register(n):
        wish = {"type": "m.login.application_service", "username": f"p_{prefix}{n}", "inhibit_login": True}
        made = succeeded(await server.client("POST", "/v3/register", wish, server.bridge_token), "registering")
        return Puppet(server, made["user_id"], server.bridge_token, "good.test")

    return await each(range(count), register)


async def join(user, room, *via):
    succeeded(await user.try_join(room, *(server.name for server in via), seconds=90), f"{user.id}'s join")


async def put_state(user, room, kind, key, content):
    return (await user.must("PUT", f"/rooms/{escape(room)}/state/{kind}/{escape(key)}", content))["event_id"]


async def large(user, path, seconds=120):
    """Like `User.call`, for an answer of any size. Gives None unless it is 200."""
    url = f"http://{user.server.address}:29008/_matrix/client/v3{path}"
    try:
        async with user.server.world.clients["good.test"].get(url, headers={"Authorization": f"Bearer {user.token}"}, timeout=seconds) as answer:
            return json.loads(await answer.read()) if answer.status == 200 else None
    except Exception:
        return None


async def state_ids(user, room):
    events = await large(user, f"/rooms/{escape(room)}/state")
    return events and {(event["type"], event["state_key"]): event["event_id"] for event in events}


async def history(user, room, start=None, to=None, seconds=300):
    """Newest first, and whether the server said that this is all."""
    found, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        bounds = "".join(f"&{name}={escape(token)}" for name, token in (("from", start), ("to", to)) if token)
        page = await large(user, f"/rooms/{escape(room)}/messages?dir=b&limit=1000{bounds}")
        if page:
            found += page["chunk"]
            if not (start := page.get("end")):
                return found, True
        if not page or not page["chunk"]:
            await asyncio.sleep(0.2)
    return found, False


async def metrics(server, *pieces):
    async with server.world.clients["good.test"].get(f"http://{server.address}:29009/metrics") as answer:
        lines = (await answer.text()).splitlines()
    return [line for line in lines if line[:1] != "#" and not line.endswith(" 0") and any(piece in line for piece in pieces)]


class Follower:
    """A client that keeps syncing, adds up the state, and fills the gap of each `limited` timeline."""

    def __init__(self, user, limit=100):
        self.user, self.since = user, None
        self.filter = escape(json.dumps({"room": {"timeline": {"limit": limit}}}))
        self.timeline, self.seen, self.state = (collections.defaultdict(kind) for kind in (list, dict, dict))
        self.task = asyncio.create_task(self.follow())

    async def follow(self):
        while True:
            since = f"&since={escape(self.since)}" if self.since else ""
            answer = await large(self.user, f"/sync?timeout=1000&use_state_after=true&filter={self.filter}{since}")
            if not answer:
                await asyncio.sleep(0.3)
                continue
            for room, entry in answer.get("rooms", {}).get("join", {}).items():
                timeline = entry.get("timeline", {})
                events = timeline.get("events", [])
                self.timeline[room] += events
                if timeline.get("limited") and self.since:
                    events = (await history(self.user, room, timeline["prev_batch"], self.since))[0] + events
                self.seen[room].update((event["event_id"], event) for event in events)
                self.state[room].update(((it["type"], it["state_key"]), it["event_id"]) for it in entry.get("state_after", {}).get("events", ()))
            self.since = answer["next_batch"]
            await asyncio.sleep(0.1)


def out_of_order(events):
    """Messages whose text begins with a number that is below their sender's previous one. Oldest first."""
    last, wrong = {}, []
    for event in events:
        number = event["content"].get("body", "").partition(" ")[0] if event["type"] == MESSAGE else ""
        if number.isdigit():
            if int(number) < last.get(event["sender"], -1):
                wrong.append((event["sender"], last[event["sender"]], int(number)))
            last[event["sender"]] = int(number)
    return wrong


async def chatter(users, room, count, said, padding=""):
    """The users say `count` numbered messages in all, each one's in turn."""
    async def talk(user):
        for _ in range(count // len(users)):
            user.count = getattr(user, "count", 0) + 1
            said.append(await user.say(room, f"{user.count} {padding}"))

    await asyncio.gather(*map(talk, users))


async def audit(readers, room, said, followers=(), seconds=120):
    """What is still wrong after `seconds`."""
    deadline = time.monotonic() + seconds
    while True:
        wrong, states = [], [await state_ids(reader, room) for reader in readers]
        for reader, state in zip(readers, states):
            events, is_whole = await history(reader, room, seconds=max(30, deadline - time.monotonic()))
            ids = collections.Counter(event["event_id"] for event in events)
            missing, disorder = [n for n, it in enumerate(said) if it not in ids], out_of_order(events[::-1])
            differing = set((state or {}).items()) ^ set((states[0] or {}).items())
            wrong += [f"{reader.id}: {what}" for is_so, what in (
                (not state, "no state"), (state and differing, f"the state differs in {len(differing)}: {sorted(differing)[:2]}"),
                (not is_whole, "history has no end"), (missing, f"history lacks {len(missing)} of {len(said)}: {missing[:3]}..{missing[-1:]}"),
                (len(ids) < len(events), f"history repeats {len(events) - len(ids)}"),
                (disorder, f"history has {len(disorder)} out of order: {disorder[:2]}")) if is_so]
        for follower in followers:
            timeline, state = follower.timeline[room], states[readers.index(follower.user)]
            missing, disorder = [n for n, it in enumerate(said) if it not in follower.seen[room]], out_of_order(timeline)
            repeats = len(timeline) - len({event["event_id"] for event in timeline})
            wrong += [f"{follower.user.id}'s sync {what}" for is_so, what in (
                (missing, f"lacks {len(missing)}: {missing[:3]}..{missing[-1:]}"), (repeats, f"repeats {repeats}"),
                (disorder, f"has {len(disorder)} out of order: {disorder[:2]}"),
                (state and follower.state[room] != state, "adds up to another state")) if is_so]
        note("audit:", wrong or "all is well", [server.memory()[0] >> 20 for server in {r.server: 0 for r in readers}][:8])
        if not wrong or time.monotonic() > deadline:
            return wrong
        await asyncio.sleep(10)
