"""A user cannot reject the invite to their room of server notices (docs/moderating.md), by whatever route."""

import asyncio

from case import expect, run
from events import MEMBER, escape
from world import need, until


async def story(world):
    home = await world.server()
    alice = await home.user("alice")
    notify = home.command("users", "notify", "alice", "Please stop")
    need(await asyncio.to_thread(notify.wait) == 0, f"the notice was not sent: {home.last_words()}")

    async def invites():
        return list((await alice.must("GET", "/sync?timeout=0")).get("rooms", {}).get("invite", ()))

    rooms = await until(invites, 30)
    need(rooms, "Alice was not invited")
    room = f"/rooms/{escape(rooms[0])}"
    need((await alice.call("POST", f"{room}/leave", {})).status == 403, "the usual route is not refused")
    answer = await alice.call("PUT", f"{room}/state/{MEMBER}/{escape(alice.id)}", {"membership": "leave"})
    expect(answer.status != 200, "the notice was rejected by setting the member event")


run(story)
