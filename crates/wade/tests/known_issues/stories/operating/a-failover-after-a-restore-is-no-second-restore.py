"""A standby takes over at once after SIGTERM, with all that the database holds.

A dump is restored as docs/postgresql.md says, and both processes run again. Once all is well, Alice uploads one-time keys
and schedules a message. Then the active process is stopped. CONTROL=1 leaves the restore out.
"""

import asyncio

from _moving import CONTROL, NO_RATE_LIMITS, must, postgres, second_process, stand_by, takes_over
from case import expect, run
from events import escape
from world import need, succeeded

DELAYED = "/unstable/org.matrix.msc4140/delayed_events"


async def story(world):
    async with postgres(world) as cluster:
        def tool(name, *arguments):
            need(cluster.run(name, *cluster.address, "-U", "wade", *arguments), f"{name} failed")

        create = "createdb", "--owner", "wade", "--encoding", "UTF8", "--template", "template0", "wade"
        tool(*create)
        one = await world.server(federation="restored_wait_s = 15", top=f"""{NO_RATE_LIMITS}
            rooms.partial_state_wait_s = 5
            storage.url = "{cluster.url.rpartition('/')[0]}/wade"
            media.dir = "{world.folder}/media" """)
        two = second_process(one)
        await stand_by(two)
        alice = await one.user("alice")
        room = await alice.create_room("private_chat")
        dump = cluster.data / "wade.dump"
        tool("pg_dump", "--format", "custom", "--file", dump, "wade")
        await alice.say(room, "after the dump")

        await two.stop()
        await one.stop()
        if not CONTROL:
            tool("psql", "--dbname", "postgres", "--command", "ALTER DATABASE wade RENAME TO wade_old")
            tool(*create)
            tool("pg_restore", "--single-transaction", "--dbname", "wade", dump)
            must(two, "restored", "--keep-sessions")
        await two.start()
        await stand_by(one)
        alice.server = two
        await asyncio.sleep(17)

        await alice.say(room, "all is well again")
        await alice.must("POST", "/keys/upload", {"one_time_keys": {f"signed_curve25519:{n}": {"key": str(n), "signatures": {}} for n in range(20)}})
        await alice.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/later?org.matrix.msc4140.delay=3600000",
                         {"msgtype": "m.text", "body": "in an hour"})

        async def kept():
            keys = (await alice.must("POST", "/keys/upload", {}))["one_time_key_counts"].get("signed_curve25519", 0)
            return keys, len(succeeded(await alice.server.client("GET", DELAYED, token=alice.token), "the list")["delayed_events"])

        need(await kept() == (20, 1), "the keys and the message were not taken")
        await two.stop()
        await takes_over(one)
        alice.server = one
        (keys, scheduled), sent = await kept(), await alice.call(*alice.message(room, "after the failover"))
        expect((keys, scheduled, sent.status) == (20, 1, 200),
               f"after a clean failover {keys} of 20 one-time keys and {scheduled} of 1 scheduled messages are left, "
               f"and a send gets {sent.status} {sent.body.get('errcode', '')}")


run(story)
