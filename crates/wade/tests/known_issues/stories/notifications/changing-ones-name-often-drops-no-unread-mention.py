"""Mentions count at any age. Bob keeps his whereabouts in his display name. He is mentioned in a room that he does not
open. At his sixteenth change of name since, the mention vanishes from the counts and from `/notifications`.
"""

from _chat import CONTROL, one_server, read, room_of, send, text, unread
from case import expect, run
from events import escape
from world import need, until

CHANGES = 10 if CONTROL else 16


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    await read(bob, room, await send(alice, room, text("welcome")))
    mention = await send(alice, room, text("please sign the form", mentions=bob))
    need(await unread(bob, room) == (1, 1), "the mention did not count")
    for day in range(CHANGES):
        name = f"Bob ({'at home' if day % 2 else 'in the office'})"
        await bob.must("PUT", f"/profile/{escape(bob.id)}/displayname", {"displayname": name})

        async def is_announced():
            return (await alice.timeline(room, 1))[0]["content"].get("displayname") == name

        need(await until(is_announced, 10), "the name did not reach the room")
    counts, listed = await unread(bob, room), (await bob.must("GET", "/notifications"))["notifications"]
    is_listed = mention in [it["event"]["event_id"] for it in listed]
    expect(counts == (1, 1) and is_listed, f"the unread mention counts as {counts}, and /notifications {'has' if is_listed else 'lacks'} it")


run(story)
