"""`/notifications` lists the events that a user was notified of, and the default rules notify of an invite."""

from case import expect, run
from events import MEMBER, MESSAGE
from world import need, succeeded, until


async def story(world):
    home = await world.server()
    alice, bob = await home.user("alice"), await home.user("bob")
    shared, private = await alice.create_room("public_chat"), await alice.create_room("private_chat")
    succeeded(await bob.try_join(shared), "Bob's join")
    await alice.invite(private, bob.id)
    await alice.say(shared, "Come over")

    async def lists(kind):
        return any(it["event"]["type"] == kind for it in (await bob.must("GET", "/notifications"))["notifications"])

    need(await until(lambda: lists(MESSAGE), 30), "the message is not listed")
    expect(await until(lambda: lists(MEMBER), 3), "the invite is not among the notifications")


run(story)
