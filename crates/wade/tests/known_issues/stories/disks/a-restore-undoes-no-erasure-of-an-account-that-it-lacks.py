"""A restore undoes no erasure of an account that the backup lacks.

CONTROL=1 has the user register before the backup.
"""

from _net import CONTROL, at, backup, command, restore
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away = await world.server(top="limits.rate_limits = false"), await world.server("wade.away.test")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await ada.create_room("public_chat")
    succeeded(await bob.try_join(room, home.name), "his join")
    copy = await backup(home)
    eve = await home.user("eve")
    copy = await backup(home) if CONTROL else copy
    succeeded(await eve.try_join(room), "her join")
    said = await eve.say(room, "My address")
    await command(home, "users", "deactivate", "eve", "--erase")
    last = await ada.say(room, "She is gone")
    need(await until(lambda: bob.sees(room, last), 20), "the messages were not delivered")

    async def is_read_by(name):
        newcomer = await home.user(name)
        succeeded(await newcomer.try_join(room), "a newcomer's join")
        return "My address" in str((await newcomer.call("GET", at(room, f"/event/{escape(said)}"))).body)

    need(not await is_read_by("cat"), "the erasure did not work")
    await restore(home, copy)
    need(await until(lambda: ada.sees(room, last), 20), "the server did not catch up")
    expect(not await is_read_by("dan"), "a newcomer reads the erased user's message")


run(story)
