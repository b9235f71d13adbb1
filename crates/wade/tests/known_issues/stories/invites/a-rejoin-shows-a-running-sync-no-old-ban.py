"""Q17, Q47: a sync never goes backwards, and leaving and coming back repeats nothing.
Ada leaves another server's room. She is invited, banned, unbanned and invited anew, and accepts. Between the new invite and
her join, her running sync must not put the room under `leave` with the old ban. In the control there is no first invite."""

import asyncio

from _mesh import CONTROL, Mesh, act, join, learns, sync
from case import expect, run
from world import need, until


async def story(world):
    mesh, shown = Mesh(world), []
    home, away = await mesh.wade("home"), await mesh.wade("away")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await bob.create_room("public_chat")
    await join(ada, room, away)
    await act(ada, room, "leave")
    await learns(bob, room, ada, "leave")

    async def follow(since):
        while "join" not in shown:
            answer = await sync(ada, since, 1000)
            since = answer["next_batch"]
            shown.extend(section for section, rooms in answer["rooms"].items() if room in rooms)

    following = asyncio.create_task(follow((await sync(ada))["next_batch"]))
    for verb, section in [("invite", "invite"), ("ban", not CONTROL and "leave"), ("unban", None), ("invite", "invite")][CONTROL:]:
        await act(bob, room, verb, ada)
        need(not section or await until(lambda: shown[-1:] == [section], 10), f"the {verb} was not shown")
    shown.clear()
    await join(ada, room, away)
    await following
    expect("leave" not in shown, f"after the new invite, her sync had the room under {shown}")


run(story)
