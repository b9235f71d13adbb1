"""PostgreSQL gets `synchronous_commit = off` by a reload, under a running server. Wade acknowledges 30 messages, and PostgreSQL crashes.

CONTROL=1 makes the same change before Wade starts.
"""

import signal

from _moving import CONTROL, NO_RATE_LIMITS, postgres
from case import expect, run
from world import need, until


async def story(world):
    async with postgres(world) as cluster:
        async def tune():
            for statement in ("ALTER SYSTEM SET synchronous_commit = off", "ALTER SYSTEM SET wal_writer_delay = '10s'", "SELECT pg_reload_conf()"):
                need(cluster.run("psql", cluster.url, "--command", statement), "no reload")
            is_off = "SELECT 1 / (current_setting('synchronous_commit') = 'off')::int"
            need(await until(lambda: cluster.run("psql", cluster.url, "--command", is_off), 30), "the reload changed nothing")

        if CONTROL:
            await tune()
        home = await world.server(top=f'{NO_RATE_LIMITS}storage.url = "{cluster.url}"\nmedia.dir = "{world.folder}/media"')
        ada = await home.user("ada")
        room = await ada.create_room("private_chat")
        if not CONTROL:
            await tune()
        sent = [await ada.say(room, f"message {n}") for n in range(30)]
        cluster.process.send_signal(signal.SIGQUIT)
        cluster.process.wait()
        home.kill()
        await cluster.start()
        await home.start()
        kept = {event["event_id"] for event in await ada.timeline(room)}
        await home.stop()
        lost = [it for it in sent if it not in kept]
        expect(not lost, f"{len(lost)} of 30 acknowledged messages are gone after a crash of PostgreSQL")


run(story)
