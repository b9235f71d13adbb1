"""Unusual work for honest servers: a long outage with a large backlog, and large or odd requests about devices and invites."""

import asyncio
import time

import faults
from people import PASSWORD, User, numbers
from scripted import Scripted

BACKLOG, FLOODS = 18_000, [300, 1000, 2500]
ODD_DEVICES = ["", "*", " ", "a/b?c#d", "naïve 📱", "D" * 200]


class Outage:
    """One of the hall's first servers is down or cut off while the others write the backlog. The load goes on until after that."""

    async def set_up(self, world):
        self.world, self.room = world, world.rooms[0]

    async def play(self, rng):
        async def write(user):
            for _ in backlog:
                txn = f"t{next(numbers)}"
                await user.in_room("send", "PUT", self.room, f"/send/m.room.message/{txn}", {"msgtype": "m.text", "body": f"words-{txn}"},
                                   txn=txn, seconds=20)

        self.world.load_ends, backlog, away = float("inf"), iter(range(BACKLOG)), self.room.core[3]
        is_down = rng.random() < 0.5
        await asyncio.sleep(5)
        with faults.down(away, "outage") if is_down else faults.broken(
                away.cluster, "refuse", faults.between([away], faults.others(away)), "outage"):
            if is_down:
                await away.stop()
            await asyncio.gather(*(write(user) for user in self.room.early[:3]))
            if is_down:
                await away.start()
        self.world.load_ends = time.time() + 20


class Floods:
    """Three users of the hall's first servers send thousands of messages at once, again and again, and never repeat one."""

    async def set_up(self, world):
        self.world, self.room = world, world.rooms[0]

    async def play(self, rng):
        while await self.world.pause(rng.uniform(4, 10)):
            user, txns = rng.choice(self.room.early[:3]), [f"t{next(numbers)}" for _ in range(rng.choice(FLOODS))]
            await asyncio.gather(*(user.in_room("flood", "PUT", self.room, f"/send/m.room.message/{txn}",
                                                {"msgtype": "m.text", "body": f"words-{txn}"}, txn=txn) for txn in txns))


class Errands:
    """Users and a scripted member of the vault send to-device messages of up to 400 kB, in which some recipients make no sense.
    Users log in under odd device IDs. Others start direct chats, whether or not the other server is up."""

    async def set_up(self, world):
        self.world, self.vault, self.script = world, world.rooms[-1], Scripted(world, world.rooms[-1], 1)
        await self.script.listen()
        await self.script.join(f"@sender:{self.script.name}")
        world.guests = [User(world, server, "eve", "lazy") for server in world.cluster.servers]
        for guest in world.guests:
            await guest.register()

    async def play(self, rng):
        await asyncio.gather(self.from_afar(faults.random_of(rng)), *(self.chat(user, faults.random_of(rng)) for user in self.world.guests),
                             *(self.from_home(user, faults.random_of(rng)) for user in self.world.guests))

    def message(self, rng, nonsense):
        other, n = rng.choice(self.vault.early), next(numbers)
        devices = {f"GONE{i}": {"key": "k" * 1300} for i in range(rng.choice([0, 30, 300]))}
        devices |= {device: {} for device in nonsense} | {other.device: {"n": n, "key": "k" * rng.choice([1300, 40_000])}}
        return {other.id: devices}, {"n": n, "to": other.id, "device": other.device}, other.server

    async def from_home(self, user, rng):
        while await self.world.pause(rng.expovariate(1 / 5)):
            if rng.random() < 0.3:
                owner = self.world.user(user.server, "ann")
                login = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": owner.name}, "password": PASSWORD,
                         "device_id": rng.choice(ODD_DEVICES)}
                if (answer := await owner.call("login", "POST", "/login", login, seconds=10)).status == 200:
                    await owner.publish_device(answer.body["device_id"], answer.body["access_token"])
                continue
            messages, tags, _ = self.message(rng, rng.sample(ODD_DEVICES[2:] + [""], rng.randrange(2)))
            await user.insist(lambda: user.call("to-device", "PUT", f"/sendToDevice/org.example.note/t{tags['n']}", {"messages": messages},
                                                seconds=20, **tags))

    async def from_afar(self, rng):
        while await self.world.pause(rng.expovariate(1 / 2)):
            messages, tags, server = self.message(rng, [""] * (rng.random() < 0.3))
            messages |= {"no user's ID": {"A": {}}} if rng.random() < 0.2 else {}
            content = {"sender": f"@sender:{self.script.name}", "type": "org.example.note", "message_id": str(tags["n"]), "messages": messages}
            began, answer = time.time(), await self.script.push(server, [], [{"edu_type": "m.direct_to_device", "content": content}])
            self.world.cluster.note("to-device", t0=began, server=self.script.name, status=answer.status, **tags)

    async def chat(self, user, rng):
        while await self.world.pause(rng.expovariate(1 / 6)):
            guest = rng.choice([other for other in self.world.guests if other is not user])
            await user.call("direct", "POST", "/createRoom", {"preset": "trusted_private_chat", "is_direct": True, "invite": [guest.id]})
