"""Alice's leave is lost, and she joins again. The room must not wait to catch up first, which a plain peer does not let it."""

from _left import leave_and_restore
from case import expect, run
from world import until


async def story(world):
    alice, room, hub = await leave_and_restore(world)
    answer = await alice.try_join(room.id, hub.name)
    expect(answer.status == 200, f"her new join gets {answer.status}")
    joins = [it for it in room.history if it.get("state_key") == alice.id and it["content"]["membership"] == "join"]
    expect(len(joins) == 2, "the join was signed on the old state, and not made through the peer")

    async def can_speak():
        return (await alice.call(*alice.message(room.id, "Back"))).status == 200
    expect(await until(can_speak, 60), "she cannot speak after her new join")


run(story)
