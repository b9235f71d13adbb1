"""A server that no peer answers goes on serving its users from what its disk has.

The server starts on an old copy of its disk while its only peer is paused. That looks just like a restart.
"""

import shutil
import signal

from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away = await world.server("wade.home.test"), await world.server("wade.away.test")
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await alice.create_room("public_chat", topic="Old")
    succeeded(await bob.try_join(room, home.name), "Bob's join")
    await home.stop()
    shutil.copytree(home.data, world.folder / "old")
    await home.start()
    path = f"/rooms/{escape(room)}/state/m.room.topic/"
    change = (await alice.must("PUT", path, {"topic": "New"}))["event_id"]
    need(await until(lambda: bob.sees(room, change), 40), "the new topic did not reach Bob")

    home.kill()
    away.process.send_signal(signal.SIGSTOP)
    shutil.rmtree(home.data)
    shutil.copytree(world.folder / "old", home.data)
    await home.start()

    answer = await alice.call("GET", path)
    expect(answer.body.get("topic") == "Old", "the server did not answer from its disk")


run(story)
