"""A room of 2,100 has history only for those who were invited or joined, and Carol has an invite. In a partition one side opens it, while
Bob sends 2,600 messages under the old setting. Later Dave joins from Carol's server. He may read none of them. The control sends 1,500."""

import asyncio

from _many import CONTROL, Cluster, chatter, each, history, join, more_domains, puppets, put_state
from case import expect, run
from world import need, until

VISIBILITY = "m.room.history_visibility"
more_domains(3)


async def story(world):
    cluster = Cluster(world)
    home, away, third = await cluster.start(3)
    alice, bob, carol, dave = await home.user("alice"), await away.user("bob"), await third.user("carol"), await third.user("dave")
    room = await alice.create_room("public_chat", initial_state=[{"type": VISIBILITY, "content": {"history_visibility": "invited"}}])
    await each(await puppets(home, 2100), lambda user: join(user, room))
    await join(bob, room, home)
    await bob.state(room)
    await alice.invite(room, carol.id)
    last = await alice.say(room, "hello")
    need(await until(lambda: bob.sees(room, last), 30), "Bob never heard Alice")

    cluster.cut([away], [home, third])
    await put_state(alice, room, VISIBILITY, "", {"history_visibility": "shared"})
    secrets = []
    await chatter([bob], room, 1500 if CONTROL else 2600, secrets, "only for those who are here")
    cluster.heal()
    need(await until(lambda: alice.sees(room, secrets[-1]), 90), "the partition never healed")
    await alice.say(room, "together again")
    await asyncio.sleep(3)

    erin = await home.user("erin")
    await join(erin, room)
    await join(dave, room, home)
    await dave.state(room)
    for user in (erin, dave):
        events, is_whole = await history(user, room, seconds=60)
        shown = [event for event in events if event["event_id"] in set(secrets)]
        readable = [event["content"]["body"] for event in shown if event["content"]]
        expect(not shown, f"{user.id} is shown {len(shown)} messages from before joining, {len(readable)} with their text: {readable[-1:]}")
        need(is_whole, "the scroll did not end")


run(story)
