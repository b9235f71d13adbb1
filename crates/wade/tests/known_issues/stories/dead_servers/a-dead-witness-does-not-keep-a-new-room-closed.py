"""A moderator's server is dead, and the history is too long to stand in for it. Somebody joins through us soon after our own join."""

from _plain import PlainRoom, is_full
from case import expect, run
from events import MEMBER, POWER
from world import need, refusal, succeeded, until


async def story(world):
    home, hub, dead, guest = await world.server(), world.peer("hub.good.test"), world.peer("dead.shady.test"), world.peer("guest.evil.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(dead, MEMBER, {"membership": "join"}, dead.user)
    room.add(hub, POWER, {"users": {hub.user: 100, dead.user: 50}})
    for _ in range(2500):
        room.say(hub, "Long ago")
    room.route("send_join", lambda *call: {**room.send_join(*call), "auth_chain": [it for it in room.history[:-1] if "state_key" in it]})
    dead.routes = {"/key/v2/server": dead.routes["/key/v2/server"], "/": lambda *_: refusal(502, "M_UNKNOWN")}
    succeeded(await alice.try_join(room.id, hub.name), "Alice's join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    await alice.invite(room.id, guest.user)

    status = (await guest.try_join(home, room.id))[0].status

    need(status in (200, 404), "the join failed for another reason")
    expect(status == 200, "the invited user is turned away")


run(story)
