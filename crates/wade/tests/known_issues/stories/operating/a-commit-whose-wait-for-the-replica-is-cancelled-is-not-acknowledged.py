"""The synchronous replica is down, so a commit waits. Somebody cancels the wait, and PostgreSQL reports success with a warning.

Then the primary is lost and the replica is promoted. Neither the send nor its repetition may have been acknowledged. CONTROL=1 cancels nothing.
"""

import asyncio
import copy
import shutil
import signal

from _moving import CONTROL, postgres
from case import expect, run
from world import need, until


async def story(world):
    async with postgres(world) as primary:
        def sql(statement):
            return primary.run("psql", primary.url, "--command", statement)

        replica = copy.copy(primary)
        replica.data, replica.address = world.folder / "replica", [*primary.address[:-1], "29434"]
        replica.data.mkdir(0o700)
        shutil.chown(replica.data, primary.data.stat().st_uid)
        need(primary.run("pg_basebackup", *primary.address, "-U", "wade", "-D", replica.data, "--write-recovery-conf",
                         "--checkpoint=fast", "--no-sync"), "no base backup")
        await replica.start()
        try:
            need(sql("ALTER SYSTEM SET synchronous_standby_names = '*'") and sql("SELECT pg_reload_conf()"), "no reload")
            need(await until(lambda: sql("SELECT 1 / COUNT(*) FROM pg_stat_replication WHERE sync_state = 'sync'"), 30), "not synchronous")
            home = await world.server(top=f'storage.url = "{primary.url}"\nmedia.dir = "{world.folder}/media"')
            ada = await home.user("ada")
            room = await ada.create_room("private_chat")
            first = await ada.say(room, "one")
            replica.stop()
            message = ada.message(room, "two")
            sending = asyncio.create_task(ada.call(*message, seconds=10))

            def cancels():
                return sql("SELECT 1 / COUNT(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'")

            await until(lambda: sending.done() or not CONTROL and cancels(), 20, 0.05)
            answers = await asyncio.gather(sending, ada.call(*message, seconds=10))
            primary.process.send_signal(signal.SIGQUIT)
            primary.process.wait()
            home.kill()
            await replica.start()
            need(replica.run("pg_ctl", "promote", "-D", replica.data), "no promotion")
            home.config.write_text(home.config.read_text().replace(":29432", ":29434"))
            await home.start()
            kept = {event["event_id"] for event in await ada.timeline(room)}
            await home.stop()
            need(first in kept, "the replica lacks the first message")
            expect(all(sent.status != 200 or sent.body["event_id"] in kept for sent in answers),
                   "a send got 200 while the synchronous replica was down, and the failover lost it")
        finally:
            replica.stop()


run(story)
