"""The inviter's server takes Bob's join, and its answer is lost. A second resident has not heard of the invite, and says 403.
Bob's server and the room must come to agree on him.

CONTROL=1: the lagging resident is not named.
"""

import asyncio

from _mesh import CONTROL, Proxied, join, learns, membership, sync
from case import expect, run
from world import until


class LostAnswer(Proxied):
    loses = False

    async def meddle(self, source, target, request):
        if self.loses and "/send_join/" in request.path:
            return "lose the answer"


async def story(world):
    mesh = LostAnswer(world)
    home, away, third = [await mesh.wade(name) for name in ("home", "away", "w2")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("private_chat")
    await alice.invite(room, carol.id)
    await join(carol, room, home)
    await asyncio.sleep(2)
    mesh.cut(home, third)
    await alice.invite(room, bob.id)
    mesh.loses = True
    answer = await bob.try_join(room, home.name, *([] if CONTROL else [third.name]))
    mesh.loses = False
    mesh.heal()
    await learns(alice, room, bob, "join")

    async def agree():
        await alice.say(room, "Bob, are you there?")
        return (await membership(alice, room, bob) == "join") == (room in await bob.rooms())

    seconds = 120
    is_well = await until(agree, seconds, 5)
    at_home = [section for section, rooms in (await sync(bob))["rooms"].items() if room in rooms]
    expect(is_well, f"Bob was told {answer.status}. {seconds} s later the room has him joined, and his own server has {at_home}")


run(story, 900)
