"""A knock that stands in the room is shown to its user.

The server is killed when the resident has taken the knock and not yet answered.
"""

from _membership import Doorstep
from case import expect, run
from world import need, until


async def story(world):
    room = await Doorstep.open(world)
    home = room.alice.server

    def send_knock(_, knock):
        if room.membership() is None:
            home.kill()
        room.append(knock)
        return {"knock_room_state": room.history[:1]}

    room.route("send_knock", send_knock)
    await room.knock()
    need(room.membership() == "knock", "the resident did not get the knock")
    await home.start()
    expect(await until(lambda: room.is_synced_as("knock"), 5), "the room has a knock that its user cannot see")


run(story)
