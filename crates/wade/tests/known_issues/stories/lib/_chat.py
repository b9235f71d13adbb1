"""Everyday chat on one or two servers. CONTROL=1 leaves a case's trigger out, and SYNAPSE=1 plays it against Synapse."""

import asyncio
import json
import os

from _real import Community
from events import escape
from world import politely, succeeded

CONTROL, SYNAPSE = bool(os.environ.get("CONTROL")), bool(os.environ.get("SYNAPSE"))
NO_RATE_LIMITS = "limits.rate_limits = false"
LIKE_WADE = {"max_event_delay_duration": "24h", "experimental_features": {"msc4354_enabled": True, "msc4222_enabled": True},
             "caches": {"sync_response_cache_duration": 0}, "presence": {"enabled": False},
             "room_list_publication_rules": [{"action": "allow"}]}


async def one_server(world, top=NO_RATE_LIMITS):
    return await Community(world).synapse(**LIKE_WADE) if SYNAPSE else await world.server(top=top)


async def room_of(creator, *others, preset="public_chat", **options):
    room = await creator.create_room(preset, **options)
    for user in others:
        if preset != "public_chat":
            await creator.invite(room, user.id)
        succeeded(await user.try_join(room, creator.server.name), f"{user.id}'s join")
    return room


async def call(user, method, path, body=None):
    """`path` begins with the version of the API."""
    return await politely(lambda: user.server.client(method, path, body, user.token))


async def send(user, room, content, kind="m.room.message", query=""):
    sent = await user.must("PUT", f"/rooms/{escape(room)}/send/{kind}/{os.urandom(8).hex()}{query}", content)
    return sent.get("event_id") or sent["delay_id"]


def text(body, mentions=None, thread=None):
    content = {"msgtype": "m.text", "body": body, "m.mentions": {"user_ids": [mentions.id]} if mentions else {}}
    return content | ({"m.relates_to": {"rel_type": "m.thread", "event_id": thread}} if thread else {})


async def set_state(user, room, kind, content, key="", query=""):
    return (await user.must("PUT", f"/rooms/{escape(room)}/state/{kind}/{escape(key)}{query}", content)).get("event_id")


async def redact(user, room, event, **body):
    return (await user.must("PUT", f"/rooms/{escape(room)}/redact/{escape(event)}/{os.urandom(8).hex()}", body))["event_id"]


async def read(user, room, event, thread=None):
    await user.must("POST", f"/rooms/{escape(room)}/receipt/m.read/{escape(event)}", {"thread_id": thread} if thread else {})


async def sync(user, since=None, wish=None, more=""):
    query = (f"&since={escape(since)}" if since else "") + (f"&filter={escape(json.dumps(wish))}" if wish else "")
    return await user.must("GET", f"/sync?timeout=0{query}{more}")


async def unread(user, room):
    """Notifications and highlights, as a first sync counts them."""
    counts = (await sync(user))["rooms"]["join"][room]["unread_notifications"]
    return counts["notification_count"], counts["highlight_count"]


async def restart(server):
    await server.stop()
    await server.start()


async def in_parallel(count, work, at_once=32):
    async def lane(first):
        for n in range(first, count, at_once):
            await work(n)
    await asyncio.gather(*map(lane, range(at_once)))


class Sliding:
    """One connection of simplified sliding sync."""

    def __init__(self, user):
        self.user, self.pos, self.name = user, None, os.urandom(4).hex()

    async def ask(self, **body):
        path = "/unstable/org.matrix.simplified_msc3575/sync?timeout=0" + (f"&pos={escape(self.pos)}" if self.pos else "")
        answer = succeeded(await call(self.user, "POST", path, {"conn_id": self.name, **body}), "a sliding sync")
        self.pos = answer["pos"]
        return answer
