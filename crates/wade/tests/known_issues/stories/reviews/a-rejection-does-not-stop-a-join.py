"""A user whose leave follows their join in the room is not joined at home.

The resident takes the join, and holds its answer until the user has rejected the invite.
"""

from _membership import Doorstep
from case import expect, run
from world import need


async def story(world):
    room = await Doorstep.open(world)
    await room.invite()

    async def send_join(request, join):
        answer = room.send_join(request, join)
        await room.leave()
        return answer

    room.route("send_join", send_join)
    await room.alice.try_join(room.id, room.host.name)
    need(room.membership() == "leave", "the resident did not get the rejection")
    expect(room.id not in await room.alice.rooms(), "Alice is joined only at home")


run(story)
