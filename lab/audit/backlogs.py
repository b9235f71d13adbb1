"""Plain members whose backlogs come far ahead of their parents, so that the receiver has to spool them (ruling 22)."""

import asyncio
import time

from aiohttp import web

import faults
from oracle import MESSAGE, POWER
from people import numbers
from scripted import Scripted

TRANSACTIONS, EVENTS_EACH = 6, 50


class Pusher(Scripted):
    """It serves no event, and pushes each only until one server has acknowledged it. That server then has the only copy."""

    async def set_up(self):
        await self.listen()
        self.user = f"@writer:{self.name}"
        self.last = await self.join(self.user)
        self.auth = [self.last] + await self.in_state(POWER)

    async def answer(self, request):
        return web.Response(status=502) if "/v1/event/" in request.path else await super().answer(request)

    async def play(self, rng):
        """The beginning of each backlog comes last, and often after the receiver has been killed or restarted."""
        while await self.world.pause(rng.uniform(5, 15)):
            server = rng.choice(self.room.core)
            if heads := await self.offer(server, self.user):
                first, *rest = self.write(heads)
                for event_ids in rest[::rng.choice([1, -1, -1])]:
                    await self.deliver(server, event_ids)
                if fault := rng.choice([faults.kill, faults.kill, faults.restart, None]):
                    await faults.strike(self.world, fault, server, rng)
                await self.deliver(server, first)

    def write(self, heads):
        """One chain of messages on `heads` and the user's last event, cut into transactions."""
        parents, chain = list(dict.fromkeys([self.last, *heads["prev_events"][:9]])), []
        depth = max(heads["depth"], self.events[self.last]["depth"] + 1)
        for n in range(TRANSACTIONS * EVENTS_EACH):
            self.last = self.sign({"type": MESSAGE, "sender": self.user, "content": {"msgtype": "m.text", "body": f"words-t{next(numbers)}"},
                                   "prev_events": chain[-1:] or parents, "auth_events": self.auth, "depth": depth + n})
            chain.append(self.last)
        return [chain[n:n + EVENTS_EACH] for n in range(0, len(chain), EVENTS_EACH)]

    async def deliver(self, server, event_ids):
        while True:
            began, answer = time.time(), await self.push(server, event_ids)
            taken = [e for e in event_ids if answer.status == 200 and "error" not in answer.body["pdus"].get(e, {})]
            self.cluster.note("backlog", t0=began, server=server.name, room=self.room.id, status=answer.status, taken=taken)
            if answer.status == 200 or time.time() > self.world.load_ends + 60:
                return
            await asyncio.sleep(0.5)


class Backlogs:
    """One such member is in the hall, which is open, and one in the board, which often is not."""

    async def set_up(self, world):
        self.pushers = [Pusher(world, room, nth) for nth, room in enumerate(room for room in world.rooms if room.crowd or room.quarrel)]
        for pusher in self.pushers:
            await pusher.set_up()

    async def play(self, rng):
        await asyncio.gather(*(pusher.play(faults.random_of(rng)) for pusher in self.pushers))
