"""After an empty disk our users are back in the rooms that still count them in (`saved`, limit 3).

The room's only other server is plain. Its user reads and types there, and says nothing.
"""

from _plain import PlainRoom, empty_the_disk, send_edu
from case import expect, run
from events import event_id
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(federation="rejoin_after_s = 2"), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    await empty_the_disk(home)
    alice = await home.user("alice")

    async def is_back():
        return room.id in await alice.rooms()

    read = {hub.user: {"event_ids": [event_id(room.history[-1])], "data": {"ts": 1}}}
    succeeded(await send_edu(hub, home, "m.receipt", {room.id: {"m.read": read}}), "the receipt")
    succeeded(await send_edu(hub, home, "m.typing", {"room_id": room.id, "user_id": hub.user, "typing": True}), "typing")
    was_back_in_silence = await until(is_back, 15)

    succeeded(await hub.push(home, [room.say(hub, "Hello")]), "the push")
    need(await until(is_back, 60), "not even a message brought Alice back")
    expect(was_back_in_silence, "the room was joined again only when somebody spoke")


run(story)
