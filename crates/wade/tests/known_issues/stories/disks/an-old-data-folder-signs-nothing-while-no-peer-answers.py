"""The server starts on an old copy of its data folder while its only peer is paused.

Only its ledger tells that from a restart. Reading goes on, and sending waits for the peer.
"""

import shutil
import signal

from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home = await world.server("wade.home.test", top="rooms.partial_state_wait_s = 2")
    away = await world.server("wade.away.test")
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
    expect(answer.status == 200, "the server did not answer from its disk")
    sent = await alice.call(*alice.message(room, "Too soon"))
    expect(sent.status == 503, "the server signed on the old state")

    away.process.send_signal(signal.SIGCONT)

    async def has_sent():
        return (await alice.call(*alice.message(room, "Later"))).status == 200

    expect(await until(has_sent, 60), "the server never signed again")
    expect((await alice.must("GET", path))["topic"] == "New", "the server signed before it had the new topic")


run(story)
