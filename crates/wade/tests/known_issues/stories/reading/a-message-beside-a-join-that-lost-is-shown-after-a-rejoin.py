"""Alice's server is cut off while she closes her room and speaks. Carol joins meanwhile through a plain server,
with a slow state, and that join loses. She is invited and joins again. The history is shared, so her scroll must have Alice's message.
Timing matters, so the story has 24 rooms. CONTROL=1: Alice does not close the room."""

import asyncio

from _mesh import CONTROL, Proxied, join, learns, put_state, scroll, sync, texts
from case import expect, run
from world import need, succeeded, until

ROOMS = 24


class SlowStates(Proxied):
    is_slow = False

    async def meddle(self, source, target, request):
        await asyncio.sleep(6 if self.is_slow and source == "w2.test" and "/state" in request.path else 0.03)


async def story(world):
    mesh = SlowStates(world)
    home, plain, third = await mesh.wade("home"), await mesh.wade("away", federation="extensions = false"), await mesh.wade("w2")
    alice, bob, carol = await home.user("alice"), await plain.user("bob"), await third.user("carol")
    rooms = [await alice.create_room("public_chat", name="hall", room_version="9") for _ in range(ROOMS)]

    def in_each(step):
        return asyncio.gather(*map(step, rooms))

    await in_each(lambda room: join(bob, room, home))
    await in_each(lambda room: alice.say(room, "old"))
    await asyncio.sleep(2)
    mesh.cut(home, plain, third)
    mesh.is_slow = True
    if not CONTROL:
        await in_each(lambda room: put_state(alice, room, "m.room.join_rules", {"join_rule": "invite"}))
    await in_each(lambda room: alice.say(room, "beside the join"))
    for answer in await in_each(lambda room: carol.try_join(room, plain.name, home.name)):
        succeeded(answer, "Carol's join")
    await in_each(lambda room: carol.say(room, "hello"))
    mesh.heal()
    await asyncio.sleep(1.2)
    await in_each(lambda room: alice.say(room, "back"))
    await asyncio.sleep(8)
    mesh.is_slow = False
    if not CONTROL:
        await in_each(lambda room: alice.invite(room, carol.id))

        # Until her server knows that she is out, a join changes nothing.
        async def is_invited():
            return len((await sync(carol)).get("rooms", {}).get("invite", {})) == ROOMS

        need(await until(is_invited, 120), "Carol never saw all her invites")
        await in_each(lambda room: join(carol, room, home))
    await in_each(lambda room: learns(alice, room, carol, "join"))

    for _ in range(6):
        await asyncio.sleep(5)
        scrolls = [texts(events) for events, _ in await in_each(lambda room: scroll(carol, room, pages=20))]
        if not (wrong := [got for got in scrolls if "beside the join" not in got]):
            break
    expect(not wrong, f"in {len(wrong)} of {ROOMS} rooms six whole scrolls lacked the message: {wrong[:1]}")


run(story)
