"""If `wade migrate` "is interrupted, the server is still on SQLite and the command can be run again".

The operator ends the command while the copy's commit waits for a synchronous replica, and goes on with SQLite for a while.
Then they take the documented steps again. All that was acknowledged in between must be there.
"""

import asyncio
import signal
import subprocess

from _disks import CONTROL, NO_RATE_LIMITS, Proxy, postgres, wade
from case import expect, run
from world import CouldNotRun, need, until


async def story(world):
    async with postgres(world) as cluster:
        def sql(*statements):
            command = [f"{cluster.programs}/psql", *cluster.address, "-U", "wade", "postgres", "-At"]
            return subprocess.run(command + [f"--command={it}" for it in statements], capture_output=True, text=True).stdout

        def wait_for_replica(name):
            sql(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'", "SELECT pg_reload_conf()")

        proxy = await Proxy(cluster).start()
        home = await world.server(top=NO_RATE_LIMITS)
        on_sqlite = home.config.read_text()
        on_postgres = f'storage.url = "{proxy.url}"\nstorage.space_mib = 4000\n' + on_sqlite
        alice = await home.user("alice")
        room = await alice.create_room("private_chat")
        await alice.say(room, "before")
        await home.stop()

        if not CONTROL:
            def replica_goes_away(data):
                if b"FROM STDIN" in data:
                    proxy.watch = lambda _: False
                    wait_for_replica("replica")

            proxy.watch = replica_goes_away
            home.config.write_text(on_postgres)
            moving = home.command("migrate")
            is_waiting = await until(lambda: sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'"), 20)
            moving.send_signal(signal.SIGTERM)
            need(moving.wait() != 0 and is_waiting, f"the command was not interrupted at its commit: {home.last_words()}")
            wait_for_replica("")

        home.config.write_text(on_sqlite)
        await home.start()
        said = [await alice.say(room, f"meanwhile {number}") for number in range(20)]
        bob = await home.user("bob")
        await home.stop()

        home.config.write_text(on_postgres)
        status, words = await asyncio.to_thread(wade, home, "migrate")
        try:
            await home.start()
        except CouldNotRun:
            expect(status == 0, f"`wade migrate` cannot be run again: {words.strip()[-80:]}")
            raise
        kept = sum([await alice.sees(room, event) for event in said])
        login = (await bob.call("GET", "/account/whoami")).status
        expect((kept, login) == (20, 200), f"the second `wade migrate` says \"{words.strip()[-46:]}\", and the server then "
               f"starts with {kept} of 20 acknowledged messages; a new user's token gives {login}")


run(story, 100)
