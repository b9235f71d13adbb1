"""A user is shown the invite that answers their knock.

The resident takes the knock, sends the invite, and only then answers `/send_knock`.
"""

from _membership import Doorstep
from case import expect, run
from world import need, succeeded, until


async def story(world):
    room = await Doorstep.open(world)

    async def send_knock(_, knock):
        room.append(knock)
        await room.invite()
        return {"knock_room_state": room.history[:1]}

    room.route("send_knock", send_knock)
    succeeded(await room.knock(), "the knock")
    need(room.membership() == "invite", "Alice was not invited")
    expect(await until(lambda: room.is_synced_as("invite"), 3), "the knock has replaced the invite that answered it")


run(story)
