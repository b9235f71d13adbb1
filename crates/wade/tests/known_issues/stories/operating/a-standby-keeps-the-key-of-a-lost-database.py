"""The database is lost, and a standby that has never been active starts first. CONTROL=1 starts the other process first."""

from _dumps import Database, keys_of
from _moving import CONTROL, NO_RATE_LIMITS, postgres, second_process, stand_by, takes_over
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    async with postgres(world) as cluster:
        database = Database(cluster)
        one = await world.server(top=f'{NO_RATE_LIMITS}rooms.partial_state_wait_s = 10\nstorage.url = "{database.url}"\nmedia.dir = "{world.folder}/media"')
        two, away = second_process(one), await world.server("wade.away.test")
        await stand_by(two)
        alice, bob = await one.user("alice"), await away.user("bob")
        room = await bob.create_room("public_chat")
        succeeded(await alice.try_join(room, away.name), "the join")
        said = await alice.say(room, "before the loss")
        need(await until(lambda: bob.sees(room, said), 10), "Bob did not get it")
        (key,), _ = await keys_of(one)
        await two.stop()
        await one.stop()
        database.empty()

        if CONTROL:
            await one.start()
        else:
            await two.start()
            await stand_by(one)
            await two.stop()
            await takes_over(one)
        in_use, retired = await keys_of(one)
        alice = await one.user("alice")
        joined = await alice.try_join(room, away.name)

        async def is_back():
            page = await alice.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=50")
            return any(event["event_id"] == said for event in page.body.get("chunk", []))

        back, sent = bool(await until(is_back, 40, 1)), await alice.call(*alice.message(room, "after"))
        expect(key in in_use + retired and back,
               f"the key in the active process's folder is published: {key in in_use + retired}; after a join ({joined.status}) "
               f"Alice's message is back: {back}; a send gets {sent.status}")


run(story)
