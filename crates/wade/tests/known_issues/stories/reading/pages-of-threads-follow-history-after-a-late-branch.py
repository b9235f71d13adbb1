"""A remote user's replies in two threads come in the wrong order, a whole branch at a time. Pages of any size, in both
directions, must have them as `/messages` does. So must the list of threads.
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
    questions = [member.message(it) for it in ("first", "second")]
    first, second = map(event_id, questions)
    await peer.push(server, questions)

    def child(body, parent, kind="m.thread"):
        return member.message(body, **{"m.relates_to": {"rel_type": kind, "event_id": parent}})

    early = [child(it, first) for it in "012"]
    early += [child("r", event_id(early[0]), "m.reference"), child("other", second)]
    middle, last = [child(it, first) for it in "34"], [member.message("that is all")]
    for reply in early:
        del peer.events[event_id(reply)]  # So it cannot be fetched before it is pushed.
    for part in (early, middle, last) if CONTROL else (middle, early, last):
        await peer.push(server, part)
        for reply in part:
            need(await until(lambda: bob.sees(room, event_id(reply)), 30), "a reply was not shown")

    async def pages(path):
        bodies, token = [], ""
        while True:
            page = succeeded(await call(bob, "GET", f"/v1/rooms/{escape(room)}/{path}{token}"), path)
            bodies += [it["content"]["body"] for it in page["chunk"]]
            if "next_batch" not in page:
                return bodies
            token = f"&from={escape(page['next_batch'])}"

    for limit in (1, 2, 10):
        for recurse, order in (("false", list("01234")), ("true", list("012r34"))):
            for direction, wanted in (("f", order), ("b", order[::-1])):
                got = await pages(f"relations/{escape(first)}?limit={limit}&dir={direction}&recurse={recurse}")
                expect(got == wanted, f"pages of {limit} read {got}, not {wanted}")
        got = await pages(f"threads?limit={limit}")
        expect(got == ["first", "second"], f"the threads are listed as {got}")


run(story)
