"""A replica of PostgreSQL is set up under a running server, and made synchronous only later. CONTROL=1 makes it so at once."""

import copy
import shutil

from _moving import CONTROL, postgres
from case import expect, run
from world import need, until


async def story(world):
    async with postgres(world) as primary:
        def sql(statement):
            return primary.run("psql", primary.url, "--command", statement)

        def holds(condition):
            return sql(f"SELECT 1 / COUNT(*) FROM pg_stat_replication WHERE {condition}")

        async def make_synchronous():
            need(sql("ALTER SYSTEM SET synchronous_standby_names = '*'") and sql("SELECT pg_reload_conf()"), "no reload")
            need(await until(lambda: holds("sync_state = 'sync'"), 30), "the replica did not become synchronous")

        home = await world.server(top=f'storage.url = "{primary.url}"\nmedia.dir = "{world.folder}/media"')
        alice = await home.user("alice")
        room = await alice.create_room("private_chat")

        replica = copy.copy(primary)
        replica.data, replica.address = world.folder / "replica", [*primary.address[:-1], "29434"]
        replica.data.mkdir(0o700)
        shutil.chown(replica.data, primary.data.stat().st_uid)
        need(primary.run("pg_basebackup", *primary.address, "-U", "wade", "-D", replica.data, "--write-recovery-conf",
                         "--checkpoint=fast", "--no-sync", "--create-slot", "--slot=replica"), "no base backup")
        if not CONTROL:
            sent = await alice.call(*alice.message(room, "none"))
            expect(sent.status == 503, f"while the replica is not connected a send gets {sent.status}")
        await replica.start()
        try:
            need(await until(lambda: holds("state = 'streaming'"), 30), "the replica did not connect")
            if CONTROL:
                await make_synchronous()
            sent = await alice.call(*alice.message(room, "one"))
            expect(sent.status == (200 if CONTROL else 503), f"beside the replica a send gets {sent.status}")
            await alice.must("GET", "/sync")
            await make_synchronous()
            await alice.say(room, "two")
            await home.stop()
        finally:
            replica.stop()


run(story)
