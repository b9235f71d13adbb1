"""No peer is trusted alone (ruling 9).

History is for `joined` members. The liar joins after a secret, with an old depth and date. After an empty disk Alice returns through it, and it
hides the setting. The founder's server gives us the secret back, as it must, and has yet to tell the state at the join. It knows no older one.
"""

import asyncio

from _plain import PlainRoom, empty_the_disk, is_full
from case import expect, run
from events import MEMBER, escape, event_id, make_event, now
from world import need, refusal, succeeded, until


async def story(world):
    home, founder, liar = await world.server(), world.peer("founder.good.test"), world.peer("liar.shady.test")
    alice, room = await home.user("alice"), PlainRoom(founder, "club")
    hidden = room.write(founder, "m.room.history_visibility", {"history_visibility": "joined"}, "")
    for number in range(5000):
        room.say(founder, str(number))
    succeeded(await alice.try_join(room.id, founder.name), "Alice's first join")
    secret = room.say(founder, "Secret")
    room.append(make_event(liar.key, room.id, liar.user, MEMBER, {"membership": "join"}, [event_id(secret)],
                           room.auth(liar.user, liar.user, "join"), liar.user, 6, now() - 8000))
    room.say(founder, "Welcome")
    await empty_the_disk(home)
    alice = await home.user("alice")

    def lying(route):
        def without(value):
            return [it for it in value if it not in (hidden, event_id(hidden))] if isinstance(value, list) else value

        def answer(*call):
            truth = route(*call)
            return {name: without(value) for name, value in truth.items()} if isinstance(truth, dict) else truth
        return answer

    liar.routes.update({piece: lying(route) for piece, route in founder.routes.items() if "/key/" not in piece})
    room.route("backfill", room.backfill)
    old = set(map(event_id, room.history[:-1]))

    async def withhold(request, _):
        if request.query["event_id"] not in old:
            await asyncio.Event().wait()
        return refusal(404, "M_NOT_FOUND")

    founder.routes.update({piece: withhold for piece in founder.routes if "/state" in piece})
    succeeded(await alice.try_join(room.id, liar.name), "Alice's return")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")

    async def is_fetched():
        return "Secret" in str((await alice.call("GET", f"/rooms/{escape(room.id)}/messages?dir=b&limit=10")).body)

    need(await until(is_fetched, 20), "the secret was not fetched")
    answer = await liar.request(home, "GET", f"/v1/event/{escape(event_id(secret))}")
    expect("Secret" not in str(answer.body), "the liar reads a message from before its join")


run(story)
