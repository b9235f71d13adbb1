"""Bob has tagged and muted a direct chat, which Alice upgrades. His server crashes during his join of the new room, and finishes
it after the start. The tag, the mute and the mark as a direct chat never follow.
CONTROL=1: no crash. HANGUP=1: no crash either, but his client hangs up while the join is slow."""

import asyncio
import os

from _proxied import CONTROL, Net, join, path
from case import expect, run
from events import escape
from world import need, until

HANGUP = bool(os.environ.get("HANGUP"))


async def story(world):
    net = Net(world)
    home, away = await net.start(2)
    alice, bob = await home.user("alice"), await away.user("bob")
    old, own = await alice.create_room("private_chat", invite=[bob.id]), f"/user/{escape(bob.id)}"
    await join(bob, old, home)
    await bob.must("PUT", own + path(old, "tags", "m.favourite"), {})
    await bob.must("PUT", own + "/account_data/m.direct", {alice.id: [old]})
    await bob.must("PUT", f"/pushrules/global/room/{escape(old)}", {"actions": []})
    new = (await alice.must("POST", path(old, "upgrade"), {"new_version": "12"}))["replacement_room"]
    await alice.invite(new, bob.id)
    await asyncio.sleep(2)

    net.rule(lambda a, b, asked: 2 if "/send_join/" in asked else None)
    await bob.try_join(new, home.name, seconds=30 if CONTROL else 1)
    if not CONTROL and not HANGUP:
        away.kill()
        await away.start()

    async def is_in():
        return new in await bob.rooms()
    need(await until(is_in, 30), "the join was not finished")
    await asyncio.sleep(10)
    kept = {"tag": (await bob.must("GET", own + path(new, "tags")))["tags"],
            "direct chat": new in (await bob.must("GET", own + "/account_data/m.direct"))[alice.id],
            "mute": (await bob.call("GET", f"/pushrules/global/room/{escape(new)}")).status == 200}
    expect(all(kept.values()), f"he is in the new room without: {[name for name, it in kept.items() if not it]}")


run(story)
