"""Servers compute the same state (`converge`). All are honest here.

While we hear nothing, a closed room is opened, people join and moderate, and it is closed again. One event after that is lost for
good, so we cannot see that the next descends from our old head. We resolve the two, which drops whoever joined meanwhile.
"""

from case import expect, run
from events import JOIN_RULES, MEMBER, MESSAGE, POWER, event_id, make_event, now
from world import succeeded, until
from _spying import OldRoom


async def ids(user, room):
    return {key: event["event_id"] for key, event in (await user.state(room)).items()}


async def story(world):
    home = await world.server(top="limits.rate_limits = false"); g = world.peer("resident.good.test"); r = OldRoom(g); room = r.id
    alice = await home.user("alice"); r.invite_much_later(alice)
    succeeded(await alice.try_join(room, g.name), "join"); await alice.state(room); r.append(r.joins[0]); r.depth += 1
    a, b, c, d = (world.peer(n + ".shady.test") for n in "abcd")
    def add(p, *args):
        e = make_event(p.key, room, p.user, args[0], args[1], [event_id(r.history[-1])], r.auth(p.user, (args[2:] or [""])[0], args[1].get("membership")), (args[2:] or [""])[0], r.depth + 1, now() + len(r.history))
        r.depth += 1; r.append(e); return e
    J, pl = {"membership": "join"}, lambda u: add(g, POWER, {"users": {g.user: 100, **u}})
    add(g, JOIN_RULES, {"join_rule": "public"}); add(a, MEMBER, J, a.user); add(b, MEMBER, J, b.user); add(c, MEMBER, J, c.user)
    pl({a.user: 50}); add(a, "m.room.topic", {"topic": "x"}); add(a, MEMBER, {"membership": "ban"}, b.user)
    add(a, JOIN_RULES, {"join_rule": "invite"}); pl({c.user: 50}); add(c, MEMBER, {"membership": "leave"}, b.user)
    add(c, JOIN_RULES, {"join_rule": "public"}); add(d, MEMBER, J, d.user); add(c, "m.room.history_visibility", {"history_visibility": "joined"})
    add(c, MEMBER, {"membership": "ban"}, a.user); add(c, MEMBER, {"membership": "leave"}, c.user); add(g, JOIN_RULES, {"join_rule": "invite"}); pl({})
    lost = make_event(g.key, room, g.user, MESSAGE, {}, [event_id(r.history[-1])], r.auth(g.user), None, min(r.depth + 1, 2**53 - 1))
    e = g.keep(make_event(g.key, room, g.user, MESSAGE, {"body": "x"}, [event_id(lost)], r.auth(g.user), None, min(r.depth + 2, 2**53 - 1)))
    succeeded(await g.push(home, [e]), "the push")
    true = {k: event_id(v) for k, v in r.state.items()}
    async def same(): return await ids(alice, room) == true
    await until(same, 120, 1); ours = await ids(alice, room)
    expect(ours == true, f"our state differs from the resident's in {[k for k in true if ours.get(k) != true[k]]}")
run(story)
