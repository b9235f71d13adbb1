"""Alice leaves after the backup. The room's only other server is plain, and tells nothing to one without a member."""

from _left import leave_and_restore
from case import expect, run


async def story(world):
    alice, room, _ = await leave_and_restore(world)
    sent = await alice.call(*alice.message(room.id, "This waits for the hub"))
    expect(sent.status == 403 and room.id not in await alice.rooms(), "Alice is joined again at home")


run(story)
