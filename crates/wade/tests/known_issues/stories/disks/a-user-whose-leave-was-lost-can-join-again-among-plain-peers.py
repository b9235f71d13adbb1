"""Alice's leave is lost, and she joins again. The room must not wait to catch up first, which a plain peer does not let it."""

from _left import leave_and_restore
from case import expect, run


async def story(world):
    alice, room, hub = await leave_and_restore(world)
    answer = await alice.try_join(room.id, hub.name)
    expect(answer.status == 200, f"her new join gets {answer.status}")


run(story)
