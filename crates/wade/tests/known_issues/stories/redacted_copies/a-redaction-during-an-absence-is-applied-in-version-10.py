"""Bob leaves a room of version 10 whose history is for joined members, Alice redacts a message that he had,
and he comes back. Once he has scrolled through his absence, his server must not give the text any more."""

import os

from _net import CONTROL, Net, at, scroll
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    one, two = await Net(world, 2).start()
    alice, bob = await one.user("alice"), await two.user("bob")
    room = await alice.create_room("public_chat", room_version=os.environ.get("VERSION", "10"), initial_state=[
        {"type": "m.room.history_visibility", "state_key": "", "content": {"history_visibility": "joined"}}])
    succeeded(await bob.try_join(room, one.name), "Bob's join")
    await bob.state(room)
    said = await alice.say(room, "a regrettable remark")
    need(await until(lambda: bob.sees(room, said), 20), "Bob never got the message")

    async def has_left():
        return (await alice.state(room))["m.room.member", bob.id]["content"]["membership"] == "leave"

    async def is_hidden():
        return not any(event["content"] for event in await scroll(bob, room) if event["event_id"] == said)

    if not CONTROL:
        await bob.must("POST", at(room, "/leave"), {})
        need(await until(has_left, 20), "Bob's leave never came")
    await alice.must("PUT", at(room, f"/redact/{escape(said)}/1"), {})
    succeeded(await bob.try_join(room, one.name), "Bob's second join")
    await bob.state(room)
    expect(await until(is_hidden, 30, 2), "30 s after the rejoin, and after full scrolls, Bob's server still gives the redacted text")


run(story)
