"""Up to four real servers with their default settings, and what people do in small rooms."""

import json
import os

from _real import ENCRYPTED, Community, Synapse, account
from events import MEMBER, MESSAGE, escape
from world import need, succeeded, until

CONTROL, SYNAPSE = (bool(os.environ.get(name)) for name in ("CONTROL", "SYNAPSE"))
VISIBILITY = "m.room.history_visibility"


class Friends(Community):
    DOMAINS = ("home.test", "away.test", "w1.test", "w2.test")

    async def wade(self, domain, top=""):
        return await super().wade(f"wade.{domain}.test", top=f'log = "{os.environ.get("CASE_LOG", "info")}"\n{top}')

    async def synapse(self, domain, **settings):
        server = Synapse(self.world, f"synapse.{domain}.test", await self._view_from(f"{domain}.test"), settings)
        self.world.servers.append(server)
        await server.start()
        return server

    async def tested(self, domain):
        """Wade, or with SYNAPSE=1 a Synapse in its place."""
        return await (self.synapse if SYNAPSE else self.wade)(domain)


def setting(kind, **content):
    return {"type": kind, "state_key": "", "content": content}


def path(room, *more):
    return "/".join(["/rooms", *map(escape, (room, *more))])


async def put_state(user, room, kind, content, key=""):
    return (await user.must("PUT", path(room, "state", kind, key), content))["event_id"]


async def send(user, room, kind, content):
    return (await user.must("PUT", path(room, "send", kind, os.urandom(8).hex()), content))["event_id"]


async def redact(user, room, event):
    return (await user.must("PUT", path(room, "redact", event, os.urandom(8).hex()), {}))["event_id"]


async def act(user, room, verb, target=None):
    return await user.must("POST", path(room, verb), {"user_id": target.id} if target else {})


async def join(user, room, *via):
    """Returns once the state is full."""
    succeeded(await user.try_join(room, *(server.name for server in via)), f"{user.id}'s join")
    return await user.state(room)


async def membership(reader, room, user):
    return (await reader.call("GET", path(room, "state", MEMBER, user.id))).body.get("membership")


async def learns(reader, room, user, wanted, seconds=20):
    async def has():
        return await membership(reader, room, user) == wanted
    need(await until(has, seconds, 0.05), f"{reader.id} never saw {user.id}'s {wanted}")


async def hears(reader, room, event, seconds=20):
    need(await until(lambda: reader.sees(room, event), seconds, 0.05), f"{reader.id} never got {event}")


async def scroll(user, room, start=None, limit=50, pages=200):
    """All that `/messages` gives, newest first."""
    events = []
    for _ in range(pages):
        page = await user.must("GET", path(room, "messages") + f"?dir=b&limit={limit}" + (f"&from={escape(start)}" if start else ""))
        events += page["chunk"]
        if not (start := page.get("end")):
            break
    return events


def texts(events):
    return [event["content"].get("body") for event in events if event["type"] == MESSAGE]


async def sync(user, since=None, timeout=0, limit=50, **room):
    wish = escape(json.dumps({"room": {"timeline": {"limit": limit}, **room}}))
    return await user.must("GET", f"/sync?timeout={timeout}&filter={wish}" + (f"&since={escape(since)}" if since else ""))


async def section(user, room):
    """Where a first sync has the room. Each filter differs, since Synapse repeats its last answer to the same one."""
    rooms = (await sync(user, include_leave=True, not_rooms=[f"!{os.urandom(4).hex()}:a"])).get("rooms", {})
    return next((name for name in ("invite", "knock", "join", "leave") if room in rooms.get(name, {})), None)
