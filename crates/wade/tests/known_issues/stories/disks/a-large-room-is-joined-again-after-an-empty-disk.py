"""After an empty disk our users are back in the rooms that still count them in, once somebody speaks there.

Both rooms have only a plain server. The state of one is over 8 MiB.
"""

from _plain import empty_the_disk
from case import expect, run
from events import MESSAGE, event_id, make_event, noise
from world import HostedRoom, need, succeeded, until


async def story(world):
    home = await world.server(federation="rejoin_after_s = 2")
    alice = await home.user("alice")
    small, large = (HostedRoom(world.peer(host), "club") for host in ("small.good.test", "large.shady.test"))
    for number in range(150):
        large.add(large.host, "org.example.tool", {"data": noise(60_000)}, str(number))
    for room in (small, large):
        succeeded(await alice.try_join(room.id, room.host.name, seconds=60), "the join")
        room.append(room.joins[0])

    await empty_the_disk(home)
    alice = await home.user("alice")

    async def is_back_after_a_message(room, seconds):
        host = room.host
        said = make_event(host.key, room.id, host.user, MESSAGE, {"body": "Hello"}, [event_id(room.history[-1])],
                          room.auth(host.user), depth=len(room.history) + 1)
        succeeded(await host.push(home, [host.keep(said)]), "the push")

        async def is_back():
            return room.id in await alice.rooms()

        return await until(is_back, seconds)

    need(await is_back_after_a_message(small, 30), "the small room was not joined again")
    expect(await is_back_after_a_message(large, 30), "the room with the large state was not joined again")


run(story)
