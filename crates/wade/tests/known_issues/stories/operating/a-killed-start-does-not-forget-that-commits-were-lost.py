"""After a dump Bob mutes Alice in some rooms, which no ledger notes, and bans her from others. The database goes back to that, and the start that finds the loss is killed as it notes it.
After the next, no room may sign before it has caught up, and the bans must hold at once. HOW=restored kills `wade restored` instead. CONTROL=1 kills later."""

import asyncio
import collections
import os
import signal
import subprocess

from _dumps import Database
from _moving import CONTROL, NO_RATE_LIMITS, postgres, second_process
from case import expect, run
from events import escape
from world import need, succeeded, until

ROOMS = 40
LEVELS = "m.room.power_levels", ""


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        home = await world.server(top=f'{NO_RATE_LIMITS}rooms.partial_state_wait_s = 8\nstorage.url = "{database.url}"')
        away = await world.server("wade.away.test", top=NO_RATE_LIMITS)
        alice, bob = await home.user("alice"), await away.user("bob")
        rooms = [await bob.create_room("public_chat") for _ in range(ROOMS)]
        banned = [await bob.create_room("public_chat") for _ in range(ROOMS)]
        for room in rooms + banned:
            succeeded(await alice.try_join(room, away.name), "a join")
            await alice.state(room)
        database.dump()
        for room in rooms:
            levels = f"/rooms/{escape(room)}/state/m.room.power_levels/"
            content = (await bob.state(room))[LEVELS]["content"]
            await bob.must("PUT", levels, {**content, "events_default": 50})
        for room in banned:
            await bob.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": alice.id})

        async def is_muted():
            return all([(await alice.state(room))[LEVELS]["content"].get("events_default") == 50 for room in rooms])
        need(await until(is_muted, 30), "the mutes did not arrive")

        async def is_out():
            return set(await alice.rooms()) == set(rooms)
        need(await until(is_out, 30), "the bans did not arrive")
        await home.stop()
        database.restore()
        away.process.send_signal(signal.SIGSTOP)

        # This only reads, to time the kill.
        watch = subprocess.Popen([f"{cluster.programs}/psql", *cluster.address, "-U", "wade", "-qc",
                                  "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM restores) LOOP PERFORM pg_sleep(0.001); END LOOP; END $$", "wade"])
        await asyncio.sleep(0.5)
        first = second_process(home).command("restored") if os.environ.get("HOW") == "restored" else home.command("serve")
        try:
            watch.wait(30)
            if CONTROL:
                await asyncio.sleep(5)
        finally:
            first.kill()
            first.wait()

        await home.start()
        sends = await asyncio.gather(*(alice.call(*alice.message(room, "though muted")) for room in rooms))
        statuses = collections.Counter(it.status for it in sends)
        need(set(statuses) <= {200, 503}, f"the sends got {statuses}")
        expect(not statuses[200], f"the server had noted the loss, yet signed a muted user's message in {statuses[200]} of {ROOMS} rooms before catching up")
        sends = await asyncio.gather(*(alice.call(*alice.message(room, "though banned")) for room in banned))
        statuses = collections.Counter(it.status for it in sends)
        expect(set(statuses) == {403}, f"a banned user's sends got {dict(statuses)}")


run(story)
