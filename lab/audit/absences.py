"""Users who are put out while their server cannot know: it is away for a long gap, or cannot get the moderator's key."""

import asyncio
import contextlib
import time

import faults
from oracle import identify
from people import User, escape, numbers
from scripted import Scripted

GAP = 5000  # messages in each room


async def settle_in(world, server, name, rooms):
    """A new user with a running client, who has joined these rooms."""
    world.users.append(user := User(world, server, name, "lazy"))
    await user.register()
    world.start(user.follow(world.rng("sync", user.id)))
    for room in rooms:
        await room.join(user, [room.core[0]])
    return user


async def close_lodge(world):
    """Only once its founder has every join, since one that crosses the new join rule loses to it."""
    lodge = world.rooms[1]
    joined = {user.id for user in lodge.inside}
    while not joined <= (await lodge.early[0].must("get", "GET", f"/rooms/{escape(lodge.id)}/joined_members"))["joined"].keys():
        await asyncio.sleep(0.1)
    await lodge.close()


class Returns:
    """The last server misses a long gap in the hall, the closed lodge and the board, and comes back while the load goes on.
    In most gaps one of its users is banned or kicked, at times after the history has been closed. Another stays."""

    async def set_up(self, world):
        self.world, self.away = world, world.cluster.servers[-1]
        self.rooms = [room for room in world.rooms if room.crowd or room.closed or room.quarrel]
        self.victim = await settle_in(world, self.away, "vic", self.rooms)
        for room in self.rooms:
            await room.join(room.newcomer, [room.core[0]])
        await close_lodge(world)

    async def write(self, room, rng):
        founder, verb = room.early[0], rng.choice(["ban", "ban", "kick", None])
        closed_at, removed_at = rng.randrange(2 * GAP), rng.choice([0, rng.randrange(GAP), GAP - 1])
        for n in range(GAP):
            if n == closed_at and not room.crowd:
                await founder.in_room("set", "PUT", room, "/state/m.room.history_visibility/", {"history_visibility": "joined"})
            if n == removed_at and verb:
                await founder.in_room(verb, "POST", room, "/" + verb, {"user_id": self.victim.id})
            txn = f"t{next(numbers)}"
            await founder.in_room("send", "PUT", room, f"/send/m.room.message/{txn}", {"msgtype": "m.text", "body": f"words-{txn}"},
                                  txn=txn, seconds=20)

    async def play(self, rng):
        world, away, is_down = self.world, self.away, rng.random() < 0.5
        world.load_ends = float("inf")
        await asyncio.sleep(5)
        with faults.down(away, "outage") if is_down else faults.broken(
                away.cluster, "refuse", faults.between([away], faults.others(away)), "outage"):
            if is_down:
                away.kill()
            await asyncio.gather(*(self.write(room, faults.random_of(rng)) for room in self.rooms))
            if is_down:
                await away.start()
        world.load_ends = time.time() + 30
        for _ in range(2):  # While the gaps fill.
            await asyncio.sleep(rng.uniform(0, 1.5))
            await faults.strike(world, rng.choice([faults.kill, faults.slow, faults.bad_links]), away, faults.random_of(rng))


class Listener(Scripted):
    """A member that says nothing, and notes what it is pushed."""

    async def answer(self, request):
        if "/v1/send/" in request.path:
            body = await request.json()
            copies = [identify(pdu, self.room.version) for pdu in body.get("pdus", []) if pdu.get("room_id") == self.room.id]
            self.cluster.note("served", server=body["origin"], asker=self.name, room=self.room.id, route="send", status=200, copies=copies)
        return await super().answer(request)


class Keyless:
    """The last server cannot call one moderator's until late in the load, and so lacks its key. That moderator bans one of
    its users, and a scripted member's only user. With an odd seed the room is the closed lodge, and otherwise the hall."""

    async def set_up(self, world):
        self.world, self.room, self.cut = world, world.rooms[world.seed % 2], contextlib.ExitStack()
        room, newcomer = self.room, world.cluster.servers[-1]
        self.cut.enter_context(faults.broken(world.cluster, "refuse", [(newcomer, room.core[2])], "keyless"))
        listener = Listener(world, room)
        await listener.listen()
        await listener.join(stranger := f"@listener:{listener.name}")
        world.cluster.note("listener", user=stranger)
        await room.join(room.newcomer, [room.core[0]])
        self.victims = [stranger, (await settle_in(world, newcomer, "vic", [room])).id]
        await close_lodge(world)

    async def play(self, rng):
        with self.cut:
            for victim in rng.sample(self.victims, 2):
                await self.world.pause(rng.uniform(3, 12))
                await self.room.early[2].insist(lambda: self.room.early[2].in_room("ban", "POST", self.room, "/ban", {"user_id": victim}))
            await self.world.pause(40)
