"""After a restore, `wade rooms leave` also takes out a user whose join the backup lacks.

CONTROL=1 lets the server catch up first.
"""

import asyncio

from _net import CONTROL, Net, backup, command, restore
from case import expect, run
from world import need, succeeded, until


async def story(world):
    net = Net(world, 2)
    home, away = await net.start()
    ada, cy, bob = await home.user("ada"), await home.user("cy"), await away.user("bob")
    room = await ada.create_room("public_chat")
    succeeded(await bob.try_join(room, home.name), "his join")
    await bob.state(room)
    copy = await backup(home)
    succeeded(await cy.try_join(room, home.name), "her join")
    hello = await cy.say(room, "Hello")
    need(await until(lambda: bob.sees(room, hello), 20), "the message was not delivered")

    mend = (lambda: None) if CONTROL else net.cut([home], hold=True)
    await restore(home, copy)
    if CONTROL:
        await ada.say(room, "Caught up")
    leaving = asyncio.create_task(command(home, "rooms", "leave", room))
    await asyncio.wait([leaving], timeout=2)
    mend()
    await leaving
    expect(room not in await cy.rooms(), "the command succeeded, and Cy is still in the room")


run(story)
