"""History is for those who were joined. While the link from Alice's Wade to Synapse is down, she speaks, and Bob joins from a second
Wade and says a few things. Then the link comes back. Sam's sync on Synapse must have all that Bob said (Q2, Q5).

CONTROL=1: the link is never down."""

import asyncio
import itertools

from _mesh import CONTROL, VISIBILITY, Mesh, join, scroll, setting, sync, texts
from case import expect, run
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, away, synapse = await asyncio.gather(mesh.wade("home"), mesh.wade("away"), mesh.synapse())
    alice, bob, sam = await home.user("alice"), await away.user("bob"), await synapse.user("sam")
    room = await alice.create_room("public_chat", initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await join(sam, room, home)
    first = await alice.say(room, "Welcome")
    need(await until(lambda: sam.sees(room, first), 30), "Sam heard nothing")
    if not CONTROL:
        mesh.cut(home, synapse)
    await alice.say(room, "The meeting is at nine")
    await join(bob, room, home)
    await scroll(bob, room)
    said, limits = [], itertools.count(100)

    async def is_heard():
        said.append(f"Hello {len(said)}")
        event = await bob.say(room, said[-1])
        return await until(lambda: sam.sees(room, event), 1)

    need(await until(is_heard, 60), "Sam never heard Bob")
    mesh.heal()
    last = await alice.say(room, "Later")
    need(await until(lambda: sam.sees(room, last), 60), "the link did not come back")

    async def missed():
        # Synapse repeats its last answer to the same filter.
        shown = texts((await sync(sam, limit=next(limits)))["rooms"]["join"][room]["timeline"]["events"])
        return [text for text in said if text not in shown]

    async def has_all():
        return not await missed()

    expect(await until(has_all, 10), f"Sam's sync lacks {await missed()} of {len(said)} messages")


run(story)
