"""History is shared. Alice leaves, Carol says 45 things, Alice returns and Carol leaves. Bob joins and scrolls to the
room's beginning, and those 45 are left out without a sign. They come only once Alice has scrolled.
CONTROL=1: Alice never leaves."""

import asyncio

from _rooms import CONTROL, Friends, act, join, learns, scroll, texts
from case import expect, run
from world import need


async def story(world):
    friends = Friends(world)
    home, away, third = await asyncio.gather(friends.wade("home"), friends.tested("away"), friends.wade("w1"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("private_chat", invite=[carol.id])
    await alice.say(room, "before")
    await join(carol, room)
    if not CONTROL:
        await act(alice, room, "leave")
        await learns(carol, room, alice, "leave")
    said = [f"line {n}" for n in range(45)]
    for text in said:
        await carol.say(room, text)
    if not CONTROL:
        await carol.invite(room, alice.id)
        await join(alice, room)
    await act(carol, room, "leave")
    await learns(alice, room, carol, "leave")
    await asyncio.sleep(2)
    await alice.invite(room, bob.id)
    await join(bob, room)
    await asyncio.sleep(2)

    async def lacks(user):
        events = await scroll(user, room)
        need(events[-1]["type"] == "m.room.create", f"{user.id}'s scroll did not reach the beginning")
        return len(set(said) - set(texts(events)))

    first, second, hers = await lacks(bob), await lacks(bob), await lacks(alice)
    await asyncio.sleep(5)
    expect(not first, f"Bob's scrolls to the beginning lack {first} and {second} of 45 messages. Alice's then lacks {hers}, "
                      f"and his next {await lacks(bob)}")


run(story)
