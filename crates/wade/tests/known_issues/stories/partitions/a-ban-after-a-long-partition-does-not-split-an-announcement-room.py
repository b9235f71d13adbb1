"""Only moderators may send. In a partition Dan joins, and Alice posts 9,000 messages, closes the room and bans Bob, who
changes his name on Carol's side. Afterwards Alice's and Carol's servers must have the same state. The control posts 4,000."""

import asyncio
import os

from _many import CONTROL, Cluster, chatter, join, more_domains, put_state, state_ids
from case import expect, run
from world import need, until

WAIT = int(os.environ.get("WAIT", 75))
more_domains(3)


async def story(world):
    cluster = Cluster(world)
    home, away, third = await cluster.start(3)
    alice, bob, dan, carol = await home.user("alice"), await away.user("bob"), await home.user("dan"), await third.user("carol")
    room = await alice.create_room("public_chat", power_level_content_override={"events_default": 50})
    for user in (bob, carol):
        await join(user, room, home)
        await user.state(room)
    hello = await alice.say(room, "hello")
    for user in (bob, carol):
        need(await until(lambda: user.sees(room, hello), 30), "Alice was not heard")

    async def difference():
        ours, theirs = await state_ids(alice, room), await state_ids(carol, room)
        return sorted({key for _, key in dict(set(ours.items()) ^ set(theirs.items()))})

    async def agree():
        return not await difference()

    cluster.cut([home], [away, third])
    await put_state(bob, room, "m.room.member", bob.id, {"membership": "join", "displayname": "Robert"})
    need(await until(difference, 30), "Carol never saw Bob's new name")
    await join(dan, room)
    await chatter([alice] * 8, room, 4000 if CONTROL else 9000, [])
    await put_state(alice, room, "m.room.join_rules", "", {"join_rule": "invite"})
    await alice.must("POST", f"/rooms/{room}/ban", {"user_id": bob.id})
    cluster.heal()
    for text in ("together again", "and again"):
        said = await alice.say(room, text)
        need(await until(lambda: carol.sees(room, said), 90), "the partition never healed")
        await asyncio.sleep(5)
    expect(await until(agree, WAIT, 2), f"{WAIT} s after the partition the two servers still differ on {await difference()}")


run(story, WAIT + 240)
