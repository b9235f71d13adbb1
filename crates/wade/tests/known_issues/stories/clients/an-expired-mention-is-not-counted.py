"""A mention expires unread, and must no longer be counted.
In the control Bob does not sync before it expires.
"""

from _chat import CONTROL, NO_RATE_LIMITS, one_server, restart, room_of, send, text, unread
from case import expect, run
from world import need, until


async def story(world):
    server = await one_server(world, top=NO_RATE_LIMITS + '\nretention.messages_for = "10s"')
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    mention = await send(alice, room, text("look", bob))
    if not CONTROL:
        need(await unread(bob, room) == (1, 1), "the mention does not count")

    async def has_expired():
        return not await bob.sees(room, mention)
    need(await until(has_expired, 60), "it has not expired")
    before = await unread(bob, room)
    await restart(server)
    after = await unread(bob, room)
    expect(before == after == (0, 0), f"an expired mention counts {before}, and after a restart {after}")


run(story)
