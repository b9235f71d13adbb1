"""Nobody reads what was said after they were kicked, by any route.

Alice's page of `/messages` waits for a gap. When that is filled, it holds her kick and a secret that follows.
"""

import asyncio

from case import expect, run
from events import MEMBER, MESSAGE, escape, event_id
from world import need, succeeded, until


async def story(world):
    home, mod, other = await world.server(), world.peer("mod.good.test"), world.peer("other.shady.test")
    founder, alice = await home.user("founder"), await home.user("alice")

    # On a slow machine the page may begin after the kick has come, or end before.
    for _ in range(5):
        room = await founder.create_room("public_chat", room_version="11", power_level_content_override={"users": {founder.id: 100, mod.user: 50}})
        moderator, member = await mod.join(home, room), await other.join(home, room)
        succeeded(await alice.try_join(room), "Alice's join")
        join = (await alice.state(room))[MEMBER, alice.id]["event_id"]
        kick = mod.event(room, MEMBER, {"membership": "leave"}, [join], [*moderator.auth, join], alice.id, 20)
        secret = mod.event(room, MESSAGE, {"body": "Secret"}, [event_id(kick)], moderator.auth, depth=21)
        later = mod.event(room, MESSAGE, {"body": "Later"}, [event_id(secret)], moderator.auth, depth=22)
        answer = other.event(room, MESSAGE, {"body": "Answer"}, [event_id(later)], member.auth, depth=23)
        succeeded(await mod.push(home, [later]), "the push")
        succeeded(await other.push(home, [answer]), "the push")
        need(await until(lambda: founder.sees(room, event_id(answer)), 60), "the timeline did not pass the gap")

        page = asyncio.create_task(alice.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=100"))
        await asyncio.sleep(1.5)
        succeeded(await mod.push(home, [kick, secret]), "the push")
        expect("Secret" not in str((await page).body), "the page that waited has what was said after the kick")


run(story)
