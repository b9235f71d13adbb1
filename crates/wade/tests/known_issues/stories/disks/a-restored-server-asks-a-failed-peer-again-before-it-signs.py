"""A server that knows it is behind does not sign until it has caught up (ruling 13).

After a backup, Alice's message reaches one of two peers. The backup is restored. That peer answers with 503 until it has been
asked four times whether we have lost anything. The other says at once that we have not.
"""

import shutil

from _crowd import WADE, crowd
from case import expect, run
from events import VENDOR, event_id
from world import need, refusal, until


async def story(world):
    home = await world.server()
    alice, holder = await home.user("alice"), world.peer("carol.good.test", WADE)
    room = await alice.create_room("public_chat")
    await holder.join(home, room)
    await crowd(world, home, room, 1)
    need(home.command("backup", world.folder / "backup").wait() == 0, "`wade backup` failed")
    lost = await alice.say(room, "first")

    def pushed():
        sent = (request.body["pdus"] for request in holder.heard if "/send/" in request.path)
        return next((event for events in sent for event in events if event_id(event) == lost), None)

    first = await until(pushed, 60)
    need(first, "the first message was not pushed")
    home.kill()
    questions = 0

    def once_recovered(answer):
        def route(_, body):
            nonlocal questions
            questions += bool(body and body.get("has_restarted"))
            return answer if questions > 4 else refusal(503, "M_UNKNOWN")
        return route

    holder.routes[f"{VENDOR}.heads/"] = once_recovered({"heads": [lost], "tips": [], "is_out": False})
    holder.routes[f"{VENDOR}.missed/"] = once_recovered({"pdus": [first], "has_more": False})
    shutil.rmtree(home.data)
    need(home.command("restore", world.folder / "backup").wait() == 0, "`wade restore` failed")
    await home.start()

    async def speaks():
        return (await alice.call(*alice.message(room, "second"))).body.get("event_id")

    need(await until(speaks, 100, 1), "Alice could not speak")
    expect(await alice.sees(room, lost), "the message after the restore was signed without the last one")


run(story)
