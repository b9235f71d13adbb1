"""A public room on a scripted resident, in whose past Mallory can make up events."""

import asyncio

from _plain import PlainRoom, is_full
from events import MEMBER, MESSAGE, escape, event_id, make_event, now
from world import need, succeeded, until


class RoomWithAPast(PlainRoom):
    """Mallory has joined it. Alice, on a real server, has yet to."""

    @classmethod
    async def open(cls, world):
        room = cls(world.peer("hub.good.test"), "club")
        room.home, room.mallory, room.accomplice = await world.server(), world.peer("mallory.evil.test"), world.peer("other.shady.test")
        room.alice = await room.home.user("alice")
        room.add(room.mallory, MEMBER, {"membership": "join"}, room.mallory.user)
        room.fork = room.say(room.host, "Long ago")
        room.old_auth = {peer: room.auth(peer.user, peer.user, "join") for peer in (room.mallory, room.accomplice)}
        room.old_message_auth = room.auth(room.mallory.user)
        room.route("backfill", room.backfill)
        return room

    def backfill(self, *_):
        kept = [event for event in self.history if event_id(event) in self.host.events]
        return {"origin": self.host.name, "origin_server_ts": now(), "pdus": kept[::-1]}

    def chatter(self):
        for number in range(20):
            self.say(self.host, str(number))

    def ban_mallory(self):
        return self.write(self.host, MEMBER, {"membership": "ban"}, self.mallory.user)

    def backdate(self, peer, kind, content, parent):
        auth, state_key = (self.old_auth[peer], peer.user) if kind == MEMBER else (self.old_message_auth, None)
        return make_event(peer.key, self.id, peer.user, kind, content, [event_id(parent)], auth, state_key, parent["depth"] + 1, now() - 5000)

    async def alice_joins(self):
        succeeded(await self.alice.try_join(self.id, self.host.name), "Alice's join")

    async def until_full(self):
        need(await until(lambda: is_full(self.alice, self.id), 120), "the state did not become full")

    async def plant(self, kind, content):
        """Pushes a backdated event of Mallory's, and a join that follows it under a second server name.

        Once so many old events await a state, that join is taken for an honest backlog.
        """
        crowd = [self.backdate(self.mallory, MESSAGE, {"body": str(number)}, self.fork) for number in range(20)]
        event = self.backdate(self.mallory, kind, content, self.fork)
        succeeded(await self.mallory.push(self.home, [*crowd, event]), "Mallory's push")
        join = self.backdate(self.accomplice, MEMBER, {"membership": "join"}, event)
        succeeded(await self.accomplice.push(self.home, [join]), "the accomplice's push")
        return event

    async def is_in_history(self, event):
        """Whether one scroll to the room's beginning shows it."""
        start = ""
        for _ in range(200):
            page = (await self.alice.call("GET", f"/rooms/{escape(self.id)}/messages?dir=b&limit=100{start}")).body
            if any(shown["event_id"] == event_id(event) for shown in page.get("chunk", [])):
                return True
            if "chunk" in page and "end" not in page:
                break
            start = f"&from={escape(page['end'])}" if "end" in page else start
            await asyncio.sleep(0.2)
        return False
