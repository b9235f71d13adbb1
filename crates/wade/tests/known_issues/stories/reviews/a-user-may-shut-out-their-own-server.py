"""A server ACL that denies its sender's own server cuts that server off for good. Synapse refuses to send one."""

from case import expect, run
from events import escape


async def story(world):
    alice = await (await world.server()).user("alice")
    path = f"/rooms/{escape(await alice.create_room('public_chat'))}/state/m.room.server_acl/"
    await alice.must("PUT", path, {"allow": ["*"]})
    answer = await alice.call("PUT", path, {"allow": ["*"], "deny": ["wade.home.test"]})
    expect(answer.status != 200, "an ACL that shuts out our own server was sent")


run(story)
