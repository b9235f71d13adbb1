"""On a full disk reads go on. Here it fills during a clean stop. Needs root. CONTROL=1 leaves the disk free."""

from _disks import CONTROL, small_disk
from case import Broken, run
from world import CouldNotRun


async def story(world):
    with small_disk(world, 24) as disk:
        home = await world.server()
        alice = await home.user("alice")
        await home.stop()
        if not CONTROL:
            disk.fill()
        try:
            await home.start()
        except CouldNotRun:
            raise Broken(f"it does not start: {home.last_words()[-48:]}")
        await alice.must("GET", "/sync")


run(story)
