"""Scripts that try to put a room's members out: from outside by old parents, and from inside by a lie about the state."""

import asyncio
import secrets

from aiohttp import web

from oracle import MEMBER, MESSAGE, POWER
from people import escape, numbers
from scripted import Scripted

RULES = "m.room.join_rules"


def said(sender):
    return {"type": MESSAGE, "sender": sender, "content": {"msgtype": "m.text", "body": f"forged-{next(numbers)}"}}


def member(sender, user, membership):
    return {"type": MEMBER, "sender": sender, "state_key": user, "content": {"membership": membership}}


class Outsiders:
    """The lodge was public, and is closed before the load. One server has a banned user and a moderator who has left, and
    another was never in it. All of them write on parents from the time when they could (ruling 3)."""

    async def set_up(self, world):
        self.world, self.room = world, next(room for room in world.rooms if room.closed)
        room, founder, path = self.room, self.room.early[0], f"/rooms/{escape(self.room.id)}"
        self.former, self.stranger = former, stranger = Scripted(world, room), Scripted(world, room, 1)
        await asyncio.gather(former.listen(), stranger.listen())
        self.template = await stranger.offer(room.core[0], f"@never:{stranger.name}")
        self.banned, self.departed = f"@mallory:{former.name}", f"@moderator:{former.name}"
        levels = await founder.must("get", "GET", f"{path}/state/{POWER}/")
        levels["users"][self.departed] = 60
        await founder.must("promote", "PUT", f"{path}/state/{POWER}/", levels)
        self.levels = await former.in_state(POWER)
        self.joins = {user: await former.join(user) for user in (self.banned, self.departed)}
        for user in room.steady:
            if user.name == "bob":
                await room.join(user, room.core[:1])
        await founder.must("ban", "POST", path + "/ban", {"user_id": self.banned}, room=room.id)
        heads = await former.offer(room.core[0], self.departed)
        leave = self.on(former, member(self.departed, self.departed, "leave"), self.joins[self.departed], [self.joins[self.departed]],
                        prev_events=heads["prev_events"], depth=heads["depth"])
        await former.push(room.core[0], [leave])
        await asyncio.sleep(2)
        await room.close()

    def on(self, script, draft, parent, cited, **rest):
        return script.sign(draft | {"prev_events": [parent], "auth_events": self.levels + cited,
                                    "depth": script.events[parent]["depth"] + 1} | rest)

    async def play(self, rng):
        former, stranger, last = self.former, self.stranger, self.joins[self.departed]
        while await self.world.pause(rng.uniform(1, 5)):
            user, script = f"@never{next(numbers)}:{stranger.name}", former
            match rng.choice(["join", "join twice", "speak", "ban"]):
                case "speak":
                    events = [self.on(former, said(self.banned), last, [self.joins[self.banned]])]
                case "ban":
                    events = [self.on(former, member(self.departed, rng.choice(self.room.steady[3:]).id, "ban"), last, [last])]
                case how:
                    script, events = stranger, [stranger.sign(self.template | member(user, user, "join"))]
                    if how == "join twice":
                        events += [stranger.sign(self.template | member(user, user, "join") | {
                            "prev_events": events[:], "auth_events": self.template["auth_events"] + events,
                            "depth": self.template["depth"] + 1})]
            self.world.start(script.push(rng.choice([user.server for user in self.room.steady if user in self.room.inside]), events))


class Liar(Scripted):
    lie = None

    async def answer(self, request):
        return web.json_response(self.lie) if "/v1/state_ids/" in request.path else await super().answer(request)


class Liars:
    """A member of the lodge without power sends messages with an invented parent. Asked for the state before one,
    its server and an accomplice list only the room's rules and themselves (ruling 9)."""

    async def set_up(self, world):
        self.world, self.room = world, next(room for room in world.rooms if room.closed)
        self.sender, teller = liars = Liar(world, self.room), Liar(world, self.room, 1)
        await asyncio.gather(*(liar.listen() for liar in liars))
        joins = [await liar.join(f"@mallory:{liar.name}") for liar in liars]
        await self.room.close()
        self.auth = joins[:1] + await self.sender.in_state(POWER)
        rules = list(dict.fromkeys(await self.sender.in_state("m.room.create", POWER, RULES)))
        self.sender.lie = teller.lie = {"pdu_ids": rules + joins, "auth_chain_ids": rules + await self.sender.in_state(MEMBER)}

    async def play(self, rng):
        sender, user = self.sender, f"@mallory:{self.sender.name}"
        while await self.world.pause(rng.uniform(4, 12)):
            is_ancient, servers = rng.random() < 0.7, rng.sample(self.room.core, rng.choice([1, 4]))
            if heads := await sender.offer(servers[0], user):
                self.world.cluster.note("invented", id=(invented := "$" + secrets.token_urlsafe(32)))
                message = sender.sign(said(user) | {"prev_events": heads["prev_events"][:9] + [invented], "auth_events": self.auth,
                                                    "depth": 0 if is_ancient else heads["depth"]}, at=1 if is_ancient else None)
                for server in servers:
                    self.world.start(sender.push(server, [message]))
