"""The active process hangs, the database loses commits, and the standby deals with that. What Alice saves afterwards must
outlast the old process's waking. CONTROL=1 lets it sleep on."""

import asyncio
import shutil
import signal

from _moving import CONTROL, NO_RATE_LIMITS, postgres, probe, second_process, stand_by, takes_over
from case import expect, run
from events import escape
from world import need, succeeded, until

DELAYED = "/unstable/org.matrix.msc4140/delayed_events"


async def story(world):
    async with postgres(world) as cluster:
        one = await world.server(federation="restored_wait_s = 12", top=f"""{NO_RATE_LIMITS}
            rooms.partial_state_wait_s = 2
            storage.url = "{cluster.url}"
            media.dir = "{world.folder}/media" """)
        two = second_process(one)
        alice = await one.user("alice")
        room = await alice.create_room("private_chat")
        cluster.stop()
        replica = cluster.copy("replica")
        await cluster.start()
        await asyncio.sleep(1)
        await takes_over(one)
        await stand_by(two)
        await alice.say(room, "not yet replicated")
        await asyncio.sleep(1)

        one.process.send_signal(signal.SIGSTOP)
        cluster.stop()
        shutil.rmtree(cluster.data)
        replica.rename(cluster.data)
        await cluster.start()
        await takes_over(two)
        need("has lost commits" in two.log.read_text(), "the standby did not find the loss")
        alice.server = two
        await asyncio.sleep(14)
        await alice.say(room, "all is well again")
        await alice.must("POST", "/keys/upload", {"one_time_keys": {f"signed_curve25519:{n}": {"key": str(n), "signatures": {}} for n in range(20)}})
        await alice.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/later?org.matrix.msc4140.delay=3600000",
                         {"msgtype": "m.text", "body": "in an hour"})

        if not CONTROL:
            one.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(5)

        async def active():
            return two if await probe(two, "ready") else one if await probe(one, "ready") else None

        alice.server = await until(active, 30)
        need(alice.server, "nobody is active")
        keys = (await alice.must("POST", "/keys/upload", {}))["one_time_key_counts"].get("signed_curve25519", 0)
        scheduled = len(succeeded(await alice.server.client("GET", DELAYED, token=alice.token), "the list")["delayed_events"])
        sent = await alice.call(*alice.message(room, "afterwards"))
        expect((keys, scheduled, sent.status) == (20, 1, 200),
               f"{keys} of 20 one-time keys and {scheduled} of 1 scheduled messages are left, and a send gets {sent.status} {sent.body.get('errcode', '')}")


run(story)
