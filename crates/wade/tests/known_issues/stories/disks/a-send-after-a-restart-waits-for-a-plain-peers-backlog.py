"""Users send at once (`join`). After a start, peers have `catch_up_wait_ms` to show that we have lost events of our own.

The only peer is plain. It answers every request, and has a backlog that takes longer than that to fetch.
"""

from _plain import PlainRoom, is_full, serve_events_slowly
from case import expect, run
from world import need, succeeded, until


async def story(world):
    home, hub = await world.server(federation="catch_up_wait_ms = 10000"), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    succeeded(await alice.try_join(room.id, hub.name), "the join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    await home.stop()
    for _ in range(2000):
        room.say(hub, "Meanwhile")
    serve_events_slowly(hub)
    await home.start()

    answer = await alice.call(*alice.message(room.id, "I am back"), seconds=18)
    need(hub.was_asked("/get_missing_events/"), "the backlog was not fetched")
    expect(answer.status == 200, "the first send waited for the backlog")


run(story)
