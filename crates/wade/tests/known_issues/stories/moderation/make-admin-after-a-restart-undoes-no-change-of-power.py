"""`wade rooms make-admin` after a restart builds on the levels that were set meanwhile.

The peer can be asked throughout. Only its own calls are refused, which stands for its pause between retries.
CONTROL=1 has a user speak first.
"""

from _net import CONTROL, Net, at, command
from case import expect, run
from world import succeeded


async def story(world):
    net = Net(world, 2)
    home, away = await net.start(lambda _: {"federation": "catch_up_wait_ms = 10000"})
    ada, bot, bob = await home.user("ada"), await home.user("bot"), await away.user("bob")
    room = await ada.create_room("public_chat", room_version="10", power_level_content_override={"users": {ada.id: 100, bob.id: 100}})
    succeeded(await bob.try_join(room, home.name), "his join")
    await bob.state(room)
    await home.stop()
    path = at(room, "/state/m.room.power_levels/")
    await bob.must("PUT", path, await bob.must("GET", path) | {"events_default": 10})
    net.cut([away], both_ways=False)
    await home.start()
    if CONTROL:
        await ada.say(room, "Back")
    await command(home, "rooms", "make-admin", room, "bot")
    levels = await ada.must("GET", path)
    expect(levels["events_default"] == 10 and levels["users"].get(bot.id) == 100, f"the levels are now {levels}")


run(story)
