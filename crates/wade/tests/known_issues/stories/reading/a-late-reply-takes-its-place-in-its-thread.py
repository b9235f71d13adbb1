"""Of a remote user's two replies in a thread, the first comes a few seconds after the second. `/messages` then has
them as they were sent. But `/relations` has them the wrong way round for good, and the first is the thread's latest event.
"""

from _chat import CONTROL, call, room_of
from case import expect, run
from events import escape, event_id
from world import need, succeeded, until


async def story(world):
    server, peer = await world.server(), world.peer("peer.good.test")
    bob = await server.user("bob")
    room = await room_of(bob, room_version="11")
    member = await peer.join(server, room)
    question = member.message("when do we meet?")
    root = event_id(question)
    await peer.push(server, [question])
    texts = ["at seven", "no, at eight"]
    first, second = (member.message(it, **{"m.relates_to": {"rel_type": "m.thread", "event_id": root}}) for it in texts)
    del peer.events[event_id(first)]  # So it cannot be fetched before it is pushed.
    for reply in (first, second) if CONTROL else (second, first):
        await peer.push(server, [reply])
        need(await until(lambda: bob.sees(room, event_id(reply)), 30), "a reply was not shown")

    def bodies(events):
        return [it["content"]["body"] for it in events]

    need(bodies(await bob.timeline(room, 2))[::-1] == texts, "/messages is out of order too")
    replies = succeeded(await call(bob, "GET", f"/v1/rooms/{escape(room)}/relations/{escape(root)}/m.thread?dir=f"), "/relations")["chunk"]
    thread = (await bob.must("GET", f"/rooms/{escape(room)}/event/{escape(root)}"))["unsigned"]["m.relations"]["m.thread"]
    [latest] = bodies([thread["latest_event"]])
    expect(bodies(replies) == texts and latest == texts[-1], f"the thread reads {bodies(replies)}, and its latest event is {latest!r}")


run(story)
