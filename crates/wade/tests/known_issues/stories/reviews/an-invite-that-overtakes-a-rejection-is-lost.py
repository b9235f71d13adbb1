"""A user who has rejected an invite is shown the next one.

The resident takes the rejection, invites again, and only then answers `/send_leave`.
"""

from _membership import Doorstep
from case import expect, run
from world import need, succeeded, until


async def story(world):
    room = await Doorstep.open(world)
    await room.invite()

    async def send_leave(_, leave):
        room.append(leave)
        await room.invite()
        return {}

    room.route("send_leave", send_leave)
    succeeded(await room.leave(), "the rejection")
    need(room.host.was_asked("/send_leave/"), "the rejection was not sent")
    expect(await until(lambda: room.is_synced_as("invite"), 3), "the rejection has replaced the invite that followed it")


run(story)
