"""With 4 MiB free, 11 MB of messages that expire give their space back and leave no text. Needs root. CONTROL=1 leaves the disk free."""

from _disks import CONTROL, NO_RATE_LIMITS, bulky_room, expect_bulk_to_go, small_disk
from case import run


async def story(world):
    with small_disk(world, 200) as disk:
        home = await world.server(top=NO_RATE_LIMITS)
        await bulky_room(await home.user("ada"))
        await home.stop()
        home.config.write_text('retention.messages_for = "1s"\n' + home.config.read_text())
        if not CONTROL:
            disk.fill_all_but(4 << 20)
        await home.start()
        await expect_bulk_to_go(home)


run(story)
