"""A user's events descend from their previous one, unless that is out of reach (`order`, limit 7).

The server is put back to an old disk and not told. Its plain peer is up, has Alice's last message, and takes 6 s to serve what followed it.
"""

import shutil

from _plain import PlainRoom, is_full, pushed_to, serve_events_slowly
from case import expect, run
from events import event_id
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    async def say(text):
        said = succeeded(await alice.call(*alice.message(room.id, text), seconds=60), text)["event_id"]
        found = await until(lambda: [it for body in pushed_to(hub) for it in body["pdus"] if event_id(it) == said], 60)
        need(found, f"{text} was not pushed")
        return hub.keep(found[0])

    room.history.append(await say("One"))
    await home.stop()
    shutil.copytree(home.data, world.folder / "old")
    await home.start()
    room.history.append(lost := await say("Two"))
    for _ in range(300):
        room.say(hub, "Meanwhile")
    home.kill()
    shutil.rmtree(home.data)
    home.lose_ledger()
    shutil.move(world.folder / "old", home.data)
    serve_events_slowly(hub)
    await home.start()

    expect((await say("Three"))["depth"] > lost["depth"], "the message after the old disk does not follow the last one")


run(story)
