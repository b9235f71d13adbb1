"""Bob knocks. Alice invites him, but his server's answer is lost, so she gets an error and the room never has the invite.
She then refuses the knock. His sync shows an invite that never was, and the refusal must end it. CONTROL=1: no answer is lost."""

import asyncio

from _proxied import ANSWER_LOST, CONTROL, Net, act, knock, membership, path, section, setting
from case import expect, run
from events import JOIN_RULES
from world import succeeded


async def story(world):
    net = Net(world)
    home, away = await net.start(2)
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("private_chat", initial_state=[setting(JOIN_RULES, join_rule="knock")])
    succeeded(await knock(bob, room, home), "the knock")
    mend = net.rule(lambda a, b, asked: ANSWER_LOST if "/invite/" in asked and not CONTROL else None)
    invited = await alice.call("POST", path(room, "invite"), {"user_id": bob.id})
    mend()
    await act(alice, room, "kick", bob)
    await asyncio.sleep(20)
    seen = await section(bob, room)
    expect(seen not in ("invite", "knock"),
           f"the invite got {invited.status} and the room has {await membership(alice, room, bob)!r}, but his sync has {seen!r}")


run(story)
