"""After an empty disk a room of plain peers is joined again once somebody speaks. Nothing names it sooner.

The room's only other server is plain. Its user types there, and neither reads nor says anything.
"""

from _plain import PlainRoom, empty_the_disk, send_edu
from case import expect, run
from world import succeeded, until


async def story(world):
    home, hub = await world.server(federation="rejoin_after_s = 2"), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    await empty_the_disk(home)
    alice = await home.user("alice")

    async def is_back():
        return room.id in await alice.rooms()

    succeeded(await send_edu(hub, home, "m.typing", {"room_id": room.id, "user_id": hub.user, "typing": True}), "typing")
    was_back_in_silence = await until(is_back, 15)

    succeeded(await hub.push(home, [room.say(hub, "Hello")]), "the push")
    expect(await until(is_back, 60), "not even a message brought Alice back")
    expect(not was_back_in_silence, "the room was joined on the word of a typing notice")


run(story)
