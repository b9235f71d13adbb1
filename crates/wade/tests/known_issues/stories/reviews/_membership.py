"""Invites, knocks and rejections in a room on a scripted resident."""

from _plain import PlainRoom
from events import JOIN_RULES, MEMBER, escape, event_id
from world import succeeded


class Doorstep(PlainRoom):
    """A room that takes knocks and rejections, and Alice, who is outside it on a real server."""

    def __init__(self, host, alice):
        super().__init__(host, "room")
        self.alice = alice
        self.add(host, JOIN_RULES, {"join_rule": "knock"})
        self.route("make_knock", self.make_knock)
        self.route("make_leave", self.make_leave)
        self.route("send_leave", self.send_leave)

    @classmethod
    async def open(cls, world):
        home = await world.server()
        return cls(world.peer("hub.good.test"), await home.user("alice"))

    def make_knock(self, request, _):
        draft = self.draft(request, "join")
        draft["event"]["content"]["membership"] = "knock"
        return draft

    def make_leave(self, request, _):
        return self.draft(request, "leave")

    def send_leave(self, _, leave):
        self.append(leave)
        return {}

    async def invite(self):
        event = self.write(self.host, MEMBER, {"membership": "invite"}, self.alice.id)
        body = {"room_version": "11", "event": event, "invite_room_state": self.history[:1]}
        path = f"/v2/invite/{escape(self.id)}/{escape(event_id(event))}"
        succeeded(await self.host.request(self.alice.server, "PUT", path, body), "the invite")

    async def knock(self):
        return await self.alice.call("POST", f"/knock/{escape(self.id)}?via={escape(self.host.name)}", {})

    async def leave(self):
        return await self.alice.call("POST", f"/rooms/{escape(self.id)}/leave", {})

    def membership(self):
        """Alice's, as the resident has it."""
        return self.state.get((MEMBER, self.alice.id), {}).get("content", {}).get("membership")

    async def is_synced_as(self, section):
        return self.id in (await self.alice.must("GET", "/sync?timeout=0")).get("rooms", {}).get(section, {})
