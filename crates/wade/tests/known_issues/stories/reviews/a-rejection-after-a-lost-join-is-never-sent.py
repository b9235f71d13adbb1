"""A user who has rejected an invite does not stay joined in the room.

The resident takes the join, but answers 502, as it does to everything until the user has rejected the invite. Then it takes leaves again.
"""

from _membership import Doorstep
from case import expect, run
from world import need, refusal, succeeded, until


def down(*_):
    return refusal(502, "M_UNKNOWN")


async def story(world):
    room = await Doorstep.open(world)
    await room.invite()

    def send_join(request, join):
        room.send_join(request, join)
        for verb in ("make_join", "send_join", "make_leave"):
            room.route(verb, down)
        return down()

    room.route("send_join", send_join)
    await room.alice.try_join(room.id, room.host.name)
    need(room.membership() == "join", "the resident did not get the join")
    succeeded(await room.leave(), "the rejection")
    room.route("make_leave", room.make_leave)
    expect(await until(lambda: room.membership() == "leave", 15), "Alice is joined only in the room")


run(story)
