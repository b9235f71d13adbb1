"""A message that was soft-failed since its sender was silenced stays hidden.

Carol leaves, sends a message on old parents, and returns. She is silenced, and sends another. That ends while Alice is out of the room.
"""

from _plain import PlainRoom, is_full, join_through_a_laggard, scroll
from case import expect, run
from events import MEMBER, MESSAGE, POWER, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, carol = await world.server(), world.peer("hub.good.test"), world.peer("carol.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.route("backfill", room.backfill)
    room.add(carol, MEMBER, {"membership": "join"}, carol.user)

    async def alice_joins():
        succeeded(await join_through_a_laggard(alice, room.id, hub.name), "Alice's join")
        need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    async def push(*events):
        """Returns once a message that was pushed after them is shown."""
        last = room.say(hub, "And so on")
        for event in (*events, last):
            succeeded(await hub.push(home, [hub.keep(event)]), "the push")
        need(await until(lambda: alice.sees(room.id, event_id(last)), 60), "the hub's message is not shown")

    def kept_back(body):
        return carol.event(room.id, MESSAGE, {"body": body}, [event_id(room.history[-1])], room.auth(carol.user), depth=len(room.history) + 1)

    async def is_shown():
        return "Spam" in await scroll(alice, room.id)

    await alice_joins()
    await push()
    first = kept_back("First")
    await push(room.write(carol, MEMBER, {"membership": "leave"}, carol.user))
    await push(first)
    await push(room.write(carol, MEMBER, {"membership": "join"}, carol.user))
    spam = kept_back("Spam")
    await push(room.write(hub, POWER, {"users": {hub.user: 100, carol.user: -1}}, ""))
    await push(spam)
    need(not await alice.sees(room.id, event_id(spam)), "her message was not soft-failed")
    await alice.must("POST", f"/rooms/{escape(room.id)}/leave", {})

    room.write(hub, POWER, {"users": {hub.user: 100}}, "")
    await alice_joins()

    expect(not await until(is_shown, 30, 1), "the message that evaded the mute is shown")


run(story)
