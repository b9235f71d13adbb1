"""History is for those who were joined. While the link from Alice's Wade to Synapse is down, she speaks, and Bob joins from a second
Wade and says hello. Synapse asks that server for what it missed, and must not be left with the stripped copy which Bob's server was rightly given.
SYNAPSE_NEWCOMER=1: Bob is on a Synapse, which does blank it. CONTROL=1: the link is back before Bob joins."""

import asyncio
import os
import re

from _mesh import CONTROL, VISIBILITY, Mesh, join, scroll, setting
from case import expect, run
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, synapse = await mesh.wade("home"), await mesh.synapse()
    away = await (mesh.synapse if os.environ.get("SYNAPSE_NEWCOMER") else mesh.wade)("away")
    alice, bob, sam = await home.user("alice"), await away.user("bob"), await synapse.user("sam")
    room = await alice.create_room("public_chat", initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await join(sam, room, home)
    first = await alice.say(room, "Welcome")
    need(await until(lambda: sam.sees(room, first), 30), "Sam heard nothing")
    mesh.cut(home, synapse)
    said = await alice.say(room, "The meeting is at nine")
    if CONTROL:
        mesh.heal()
        need(await until(lambda: sam.sees(room, said), 60), "the message never came")
    await join(bob, room, home)
    await scroll(bob, room)
    hello = await bob.say(room, "Hello")

    async def has_asked():
        return re.search(r"Got \d+ prev_events", synapse.log.read_text()) or await sam.sees(room, hello)

    need(await until(has_asked, 60), "Synapse never asked for what it missed")
    await until(lambda: sam.sees(room, hello), 15)
    mesh.heal()
    last = await alice.say(room, "Later")
    need(await until(lambda: sam.sees(room, last), 60), "the link did not come back")

    async def content():
        return [it["content"] for it in (await scroll(sam, room))[0] if it["event_id"] == said]

    async def is_whole():
        return any(await content())

    expect(await until(is_whole, 30, 2), f"Sam was joined throughout, and has Alice's message as {await content()}")
    expect(await until(lambda: sam.sees(room, hello), 60), "Sam never got Bob's hello")


run(story)
