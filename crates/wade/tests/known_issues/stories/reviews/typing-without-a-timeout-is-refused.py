"""The specification does not require `timeout` of a client that is typing, and Synapse supplies one."""

from case import expect, run
from events import escape


async def story(world):
    alice = await (await world.server()).user("alice")
    path = f"/rooms/{escape(await alice.create_room('public_chat'))}/typing/{escape(alice.id)}"
    await alice.must("PUT", path, {"typing": True, "timeout": 1000})
    expect((await alice.call("PUT", path, {"typing": True})).status != 400, "typing without a timeout is refused")


run(story)
