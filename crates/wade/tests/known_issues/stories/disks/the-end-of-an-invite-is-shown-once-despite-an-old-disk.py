"""A sync stream never repeats an event (`order`).

Alice is invited to a room that her server is not in. The invite is taken back, her client is shown that, and the server goes back to an old disk.
Then the same event comes again.
"""

import shutil

from case import expect, run
from events import MEMBER, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(), world.peer("hub.good.test")
    alice, room = await home.user("alice"), f"!club:{hub.name}"
    invite = succeeded(await hub.invite(home, room, alice.id), "the invite")["event"]
    end = hub.event(room, MEMBER, {"membership": "leave"}, [event_id(invite)], [*invite["auth_events"], event_id(invite)], alice.id, 101)
    since, shown = (await alice.must("GET", "/sync"))["next_batch"], []

    async def is_told_of_the_end():
        nonlocal since
        answer = await alice.must("GET", f"/sync?since={escape(since)}")
        since, entry = answer["next_batch"], answer.get("rooms", {}).get("leave", {}).get(room)
        shown.extend(event["event_id"] for event in (entry or {}).get("timeline", {}).get("events", []))
        return entry

    await home.stop()
    shutil.copytree(home.data, world.folder / "old")
    await home.start()
    succeeded(await hub.push(home, [end]), "the push")
    need(await until(is_told_of_the_end, 30), "the invite did not end")
    home.kill()
    shutil.rmtree(home.data)
    home.lose_ledger()
    shutil.move(world.folder / "old", home.data)
    await home.start()
    await is_told_of_the_end()
    succeeded(await hub.push(home, [end]), "the second push")
    need(await until(is_told_of_the_end, 30), "the invite did not end again")

    expect(shown.count(event_id(end)) == 1, "the end of the invite is in a timeline twice")


run(story)
