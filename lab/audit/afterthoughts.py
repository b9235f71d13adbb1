"""Scripts that change a room's past: events on old parents for newcomers, and redactions of state."""

import time

from attackers import member, said
from oracle import MESSAGE, POWER, identify
from people import escape, numbers
from scripted import Scripted


class Backdater(Scripted):
    """A member of the hall, of whose users one is banned and one has left before the load. Each newcomer is given a message
    by either, or a change of name by the first, with the parent and the date of the time when they could write. With it comes a receipt
    of a user who does not exist."""

    def __init__(self):
        """A story makes its script before there is a room."""

    async def set_up(self, world):
        super().__init__(world, world.rooms[0], 1)
        await self.listen()
        self.rng, self.levels, self.began = world.rng("backdater"), await self.in_state(POWER), int(time.time() * 1000)
        listener, banned, departed = (f"@{name}:{self.name}" for name in ("listener", "banned", "departed"))
        await self.join(listener)
        self.joins = {user: await self.join(user) for user in (banned, departed)}
        await self.room.early[0].must("ban", "POST", f"/rooms/{escape(self.room.id)}/ban", {"user_id": banned}, room=self.room.id)
        heads = await self.offer(self.room.core[0], departed)
        await self.push(self.room.core[0], [self.sign(member(departed, departed, "leave") | {
            "prev_events": heads["prev_events"], "auth_events": self.levels + [self.joins[departed]], "depth": heads["depth"]})])

    async def play(self, rng):
        """It acts only on what it hears."""

    def hear(self, pdu):
        server = next((s for s in self.cluster.servers if pdu["sender"].endswith(":" + s.name)), None)
        if pdu["type"] != MESSAGE or not self.world.is_loaded or time.time() > self.world.joining.pop((server, self.room), 0) + 3:
            return
        user, join = self.rng.choice(list(self.joins.items()))
        renamed = member(user, user, "join") | {"content": {"membership": "join", "displayname": f"name {next(numbers)}"}}
        late = self.sign((renamed if "banned" in user and self.rng.random() < 0.5 else said(user)) | {
            "prev_events": [join], "auth_events": self.levels + [join], "depth": self.events[join]["depth"] + 1}, at=self.began)
        self.cluster.note("backdated", id=late, reader=(reader := f"@nobody{next(numbers)}:{self.name}"))
        receipt = {reader: {"event_ids": [identify(pdu, self.room.version)[0]], "data": {"ts": self.began}}}
        self.world.start(self.push(server, [late], [{"edu_type": "m.receipt", "content": {self.room.id: {"m.read": receipt}}}]))


class Censors:
    """Moderators redact the state of every room but the vault. The board's founder also sets the levels that a redaction strips."""

    async def set_up(self, world):
        self.world = world

    async def play(self, rng):
        while await self.world.pause(rng.expovariate(2)):
            room = rng.choice(self.world.rooms[:-1])
            self.world.start(self.censor(room, rng.choice(room.moderators), type(rng)(rng.random())))

    async def censor(self, room, user, rng):
        if (answer := await user.in_room("get", "GET", room, "/state", seconds=10)).status != 200:
            return
        state = [event for event in answer.body if event["type"] != "m.room.create" and event["sender"] not in room.crowd]
        levels = next(event for event in state if event["type"] == POWER)
        if room.quarrel and rng.random() < 0.4:
            stripped = {"invite": rng.choice([0, 60, 80]), "notifications": {"room": rng.choice([50, 60, 80])}}
            await room.early[0].in_room("set", "PUT", room, f"/state/{POWER}/", levels["content"] | stripped, seconds=10)
        else:
            target = rng.choice([levels, rng.choice(state)])["event_id"]
            await user.in_room("redact", "PUT", room, f"/redact/{escape(target)}/t{next(numbers)}", {}, target=target, seconds=10)
