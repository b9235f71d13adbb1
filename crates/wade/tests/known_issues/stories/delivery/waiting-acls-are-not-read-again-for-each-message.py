"""Large ACLs wait for a parent that never comes. To ask for the messages behind them should cost little."""

from case import expect, run
from events import escape, event_id, invented_ids
from world import need, politely, succeeded, until


async def story(world):
    home, moderator, asker = await world.server(), world.peer("mod.shady.test"), world.peer("asker.evil.test")
    alice = await home.user("alice")
    levels = {"users": {alice.id: 100, moderator.user: 100}}
    room = await alice.create_room("public_chat", room_version="11", power_level_content_override=levels)
    member, _ = await moderator.join(home, room), await asker.join(home, room)
    last = await alice.say(room, "Hello")
    acl, parents, events = {"allow": ["*"], "deny": [f"*{number}?" for number in range(6500)]}, [last, *invented_ids(1)], []
    for number in range(28):
        events.append(moderator.keep(moderator.event(room, "m.room.server_acl", acl, parents, member.auth, "", 20 + number)))
        parents = [event_id(events[-1])]
    member.last, member.depth = parents[0], 60
    events += [member.message() for _ in range(60)]
    for start in range(0, len(events), 10):
        succeeded(await politely(lambda: moderator.push(home, events[start:start + 10]), 100), "the push")

    async def ask():
        wish = {"earliest_events": [last], "latest_events": [member.last], "limit": 20}
        answer = await politely(lambda: asker.request(home, "POST", f"/v1/get_missing_events/{escape(room)}", wish, 100))
        return len(answer.body.get("events", ())) == 20

    need(await until(ask, 30), "the messages are not served")
    before = home.cpu()
    for _ in range(10):
        need(await ask(), "the messages are no longer served")
    cost = home.cpu() - before
    print(f"{cost:.2f} s of CPU")
    expect(cost < 1.5, "each message costs as much as reading all the ACLs")


run(story)
