"""Messages on old parents do not freeze a room's state (`converge`).

A moderator bans some raiders, and is then demoted, so only the founder's word is taken on the states before that.
We join later, through a server that came later too. Then the founder sends six messages that also cite old ones, and
changes the topic. Nobody lies. The room is tiny, so the story counts the whole lists of state.
"""

from case import expect, run
from events import MEMBER, MESSAGE, POWER, event_id, make_event, now
from world import HostedRoom, refusal, succeeded, until

MESSAGES, OLD_PARENTS_EACH = 6, 19


async def story(world):
    home = await world.server("wade.home.test", top="limits.rate_limits = false")
    alice = await home.user("alice")
    peers = [world.peer(f"plain{n}.good.test") for n in range(20)]
    founder, moderator, resident, raid = peers[:4]
    room = HostedRoom(founder, "raided")

    def add(peer, sender, kind, content, key=None, old=(), age=8000):
        last = room.history[-1]
        event = make_event(peer.key, room.id, sender, kind, content, [event_id(last), *old],
                           room.auth(sender, key, content.get("membership")), key, last["depth"] + 1, now() - age)
        if key is None:
            room.history.append(founder.keep(event))
        else:
            room.append(event)
        return event

    for peer in (moderator, *peers[3:]):
        room.add(peer, MEMBER, {"membership": "join"}, peer.user)
    room.add(founder, POWER, {"users": {founder.user: 100, moderator.user: 50}})
    raiders, old = [f"@raider{n}:{raid.name}" for n in range(MESSAGES * OLD_PARENTS_EACH)], []
    for raider in raiders:
        add(raid, raider, MEMBER, {"membership": "join"}, raider)
        old.append(event_id(add(raid, raider, MESSAGE, {"body": "spam"})))
    for raider in raiders:
        add(moderator, moderator.user, MEMBER, {"membership": "ban"}, raider)
    add(founder, founder.user, POWER, {"users": {founder.user: 100}}, "")
    add(resident, resident.user, MEMBER, {"membership": "join"}, resident.user)
    add(resident, resident.user, "m.room.topic", {"topic": "Calm"}, "")

    lists, states, state = [], {}, {}
    for event in room.history:
        states[event_id(event)] = list(state.values())
        if "state_key" in event:
            state[event["type"], event["state_key"]] = event_id(event)
    chain = [event for event in room.history if "state_key" in event]

    def state_ids(request, _):
        event = request.query["event_id"]
        if event not in states or event in old and request.host == resident.name:
            return refusal(404, "M_NOT_FOUND")
        lists.append(event)
        return {"pdu_ids": states[event], "auth_chain_ids": []}

    room.route("state_ids", state_ids)
    room.route("state", lambda request, _: {"pdus": [founder.events[it] for it in states[request.query["event_id"]]], "auth_chain": chain})
    room.route("send_join", lambda *call: {**room.send_join(*call), "auth_chain": chain, "servers_in_room": [it.name for it in peers]})
    for peer in peers[1:]:
        peer.events = founder.events
        peer.routes.update({path: route for path, route in founder.routes.items() if room.id in path})

    succeeded(await alice.try_join(room.id, resident.name), "the join")
    await alice.state(room.id)
    room.append(room.joins[-1])

    lists.clear()
    news = [add(founder, founder.user, MESSAGE, {"body": "As I said"}, old=old[n::MESSAGES], age=0) for n in range(MESSAGES)]
    news.append(add(founder, founder.user, "m.room.topic", {"topic": "Soldering"}, "", age=0))
    succeeded(await founder.push(home, news), "the push")

    async def has_topic():
        answer = await alice.call("GET", f"/rooms/{room.id}/state/m.room.topic/")
        return answer.body.get("topic") == "Soldering"

    has_come = await until(has_topic, 120)
    expect(has_come, f"the state is still frozen after {len(lists)} lists")
    expect(len(lists) < 2 * len(old), f"{len(old)} old parents held the state up for {len(lists)} lists")


run(story)
