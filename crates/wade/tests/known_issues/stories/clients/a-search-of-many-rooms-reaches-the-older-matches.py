"""Bob is in 200 quiet rooms and one with 6,000 messages, two of which have a rare word. He searches all his rooms in
the default order. He is told of one match, with a count of 1 and no `next_batch`, so the other cannot be reached.
"""

import asyncio

from _chat import CONTROL, in_parallel, one_server, room_of, send, text
from case import expect, run
from events import escape

QUIET_ROOMS, MESSAGES = 20 if CONTROL else 200, 6000


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    await in_parallel(QUIET_ROOMS, lambda _: room_of(bob), 4)
    room = await room_of(alice, bob)
    said = {await send(alice, room, text("the oscilloscope is in cupboard 7"))}
    await in_parallel(MESSAGES, lambda n: send(alice, room, text(f"chat {n}")))
    said.add(await send(alice, room, text("where is the oscilloscope?")))
    await asyncio.sleep(3)
    found, query = set(), ""
    while True:
        answer = await bob.must("POST", f"/search{query}", {"search_categories": {"room_events": {"search_term": "oscilloscope"}}})
        page = answer["search_categories"]["room_events"]
        found |= {it["result"]["event_id"] for it in page["results"]}
        if "next_batch" not in page:
            break
        query = f"?next_batch={escape(page['next_batch'])}"
    expect(found == said, f"the search ends with {len(found)} of 2 matches, and a count of {page['count']}")


run(story)
