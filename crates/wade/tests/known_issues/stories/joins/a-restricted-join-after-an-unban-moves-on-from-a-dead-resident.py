"""Bob was banned from a restricted room and unbanned. He joins through two residents, and the first dies between its offer and his
`send_join`. The join must move on to the second.

CONTROL=1: Bob was only kicked, which our record has."""

import asyncio

from _mesh import CONTROL, Proxied, act, join, learns, setting
from case import expect, run
from world import need, until


async def story(world):
    mesh = Proxied(world)
    home, away, third = await asyncio.gather(*map(mesh.wade, ("home", "away", "w2")))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    space = await alice.create_room("public_chat", creation_content={"type": "m.space"})
    rules = setting("m.room.join_rules", join_rule="restricted", allow=[{"type": "m.room_membership", "room_id": space}])
    room = await alice.create_room("private_chat", initial_state=[rules])
    for user in carol, bob:
        await join(user, space, home)
        await join(user, room, home)
    await act(alice, room, "kick" if CONTROL else "ban", bob)

    async def is_out():
        return room not in await bob.rooms()

    need(await until(is_out, 10), "Bob never heard that he is out")
    if not CONTROL:
        await act(alice, room, "unban", bob)
    await learns(carol, room, bob, "leave")

    async def meddle(source, target, request):
        if target == "home.test" and "/send_join/" in request.path:
            home.kill()

    mesh.meddle = meddle
    answer = await bob.try_join(room, home.name, third.name, seconds=20)
    need(not home.meant_to_run, "the first resident was not sent the join")
    expect(answer.status == 200, f"the second resident is well, and the join gave {answer.status} {answer.body}")


run(story)
