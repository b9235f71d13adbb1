"""With 4 MiB free, purging a room of 11 MB gives the space back and leaves no text. Needs root. CONTROL=1 leaves the disk free."""

from _disks import CONTROL, NO_RATE_LIMITS, bulky_room, expect_bulk_to_go, must, small_disk
from case import run


async def story(world):
    with small_disk(world, 200) as disk:
        home = await world.server(top=NO_RATE_LIMITS)
        must(home, "rooms", "purge", await bulky_room(await home.user("ada")))
        await home.stop()
        if not CONTROL:
            disk.fill_all_but(4 << 20)
        await home.start()
        await expect_bulk_to_go(home)


run(story)
