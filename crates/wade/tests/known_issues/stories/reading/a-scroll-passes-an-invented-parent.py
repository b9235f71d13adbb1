"""A scroll goes on to the room's creation. A client may give up at an empty page whose token is the one that it sent.

A member's message cites a parent that does not exist, and another member answers it.
"""

from case import expect, run
from events import CREATE, MESSAGE, escape, event_id, invented_ids
from world import need, succeeded, until


async def story(world):
    home, mallory, bob = await world.server(), world.peer("mallory.evil.test"), world.peer("bob.good.test")
    alice = await home.user("alice")
    room = await alice.create_room("public_chat", room_version="11")
    honest, member = await bob.join(home, room), await mallory.join(home, room)

    # A slow machine may come to the gap too late to see it open.
    for _ in range(3):
        last = await alice.say(room, "Hello")
        said = mallory.event(room, MESSAGE, {"body": "Hello"}, [last, *invented_ids(1)], member.auth, depth=member.depth + 2)
        answer = bob.event(room, MESSAGE, {"body": "Welcome"}, [event_id(said)], honest.auth, depth=member.depth + 3)
        succeeded(await mallory.push(home, [said]), "Mallory's push")
        succeeded(await bob.push(home, [answer]), "Bob's push")
        need(await until(lambda: alice.sees(room, event_id(said)), 60), "the message was not shown")

        seen, token = [], None
        while CREATE not in seen:
            page = await alice.must("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=1" + (f"&from={escape(token)}" if token else ""))
            need("end" in page or page["chunk"], "the scroll ended before the room's creation")
            expect(page["chunk"] or page["end"] != token, "the scroll stands still at the invented parent")
            seen, token = seen + [event["type"] for event in page["chunk"]], page.get("end")


run(story)
