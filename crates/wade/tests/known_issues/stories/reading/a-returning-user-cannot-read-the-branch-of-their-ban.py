"""Where history is for joined members, nobody reads what was said after their ban.

Alice's server loses its disk, and she is banned on a short branch that the resident lacks. She joins again through that
resident. While the state is partial the moderator pushes the ban, then a later message that is still older than her
join, and then a new one. A message between the ban and those two does not come.
"""

import asyncio

from _plain import PlainRoom, empty_the_disk, hold
from case import expect, run
from events import MEMBER, MESSAGE, POWER, event_id
from world import escape, need, succeeded, until


async def story(world):
    home, hub, mod = await world.server(), world.peer("hub.good.test"), world.peer("mod.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(hub, "m.room.history_visibility", {"history_visibility": "joined"})
    room.add(mod, MEMBER, {"membership": "join"}, mod.user)
    room.add(hub, POWER, {"users": {hub.user: 100, mod.user: 50}})
    room.route("send_join", lambda *call: {**room.send_join(*call), "auth_chain": [it for it in room.history[:-1] if "state_key" in it]})
    succeeded(await alice.try_join(room.id, hub.name), "the first join")
    await empty_the_disk(home)
    alice = await home.user("alice")

    def answer(parent, text):
        return mod.event(room.id, MESSAGE, {"body": text}, [event_id(parent)], room.auth(mod.user), depth=parent["depth"] + 1)

    fork = room.history[-1]
    ban = mod.event(room.id, MEMBER, {"membership": "ban"}, [event_id(fork)], room.auth(mod.user, alice.id), alice.id, fork["depth"] + 1)
    old = answer(answer(ban, "Missing"), "Old")
    await asyncio.sleep(0.1)
    for number in range(30):
        room.say(hub, str(number))
    hold(hub, ["/state"], asyncio.Event())
    succeeded(await alice.try_join(room.id, hub.name), "the second join")

    succeeded(await mod.push(home, [ban]), "the ban")
    need(await until(lambda: alice.sees(room.id, event_id(ban)), 60), "the ban did not arrive")
    secret = answer(old, "Secret")
    succeeded(await mod.push(home, [old, secret]), "the messages")
    later = room.say(hub, "Welcome back")
    succeeded(await hub.push(home, [later]), "a message that follows her join")
    need(await until(lambda: alice.sees(room.id, event_id(later)), 60), "she cannot read what follows her join")
    expect(not await until(lambda: alice.sees(room.id, event_id(secret)), 20), "the banned user read a message from the branch of her ban")
    path, window = f"/v3/rooms/{escape(room.id)}", {"ranges": [[0, 0]], "timeline_limit": 20, "required_state": []}
    lazy = '{"lazy_load_members":true}'
    lazy_sync = '{"room":{"state":%s}}' % lazy
    for method, way, body in [
        ("GET", f"/v3/sync?filter={escape(lazy_sync)}", None),
        ("POST", "/unstable/org.matrix.simplified_msc3575/sync", {"lists": {"all": window}}),
        ("GET", f"{path}/messages?dir=b&limit=2", None),
        ("GET", f"{path}/context/{escape(event_id(secret))}?limit=0&filter={escape(lazy)}", None),
        ("POST", "/v3/search", {"search_categories": {"room_events": {"search_term": "Secret"}}}),
        ("GET", "/v3/notifications", None),
    ]:
        answer = await home.client(method, way, body, alice.token)
        need(answer.status == 200 or answer.status == 404 and "/context/" in way, f"{way} gave {answer.status}")
        expect(event_id(secret) not in str(answer.body), f"the banned user read that message by {way}")


run(story)
