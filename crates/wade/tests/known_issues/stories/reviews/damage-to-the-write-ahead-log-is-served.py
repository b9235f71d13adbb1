"""Damaged data is never served (`saved`). Here some bytes of the `-wal` file change while the server runs."""

import os

from case import expect, run
from events import escape, noise


async def story(world):
    home = await world.server(top="limits.rate_limits = false")
    alice = await home.user("alice")
    path, others = f"/user/{escape(alice.id)}/account_data/org.example.", [f"other{n}" for n in range(100)]
    for name in others:
        await alice.must("PUT", path + name, {"text": noise(60_000)})

    # More than once, since a checkpoint may take a value out of the log before it is damaged.
    for attempt in range(3):
        true, damaged = (f"the-code-{attempt}-is-{code}".encode() for code in (1234, 7234))
        notes = {"text": true.decode() * 1500}
        await alice.must("PUT", f"{path}notes{attempt}", notes)
        log = os.open(home.data / "wade.sqlite-wal", os.O_RDWR)
        held, at = os.pread(log, 64 << 20, 0), 0
        while (at := held.find(true, at + 1)) >= 0:
            os.pwrite(log, damaged, at)
        os.close(log)
        # These push the sound pages out of the cache.
        for name in others:
            await alice.call("GET", path + name)

        answer = await alice.call("GET", f"{path}notes{attempt}")
        expect(answer.status != 200 or answer.body == notes, "a damaged value was served as if it were sound")
        if answer.status != 200:
            return


run(story)
