"""A bridge imports 1,500 messages with one word, and gives them all the same date. That is more than one request of
a search counts, and no date divides them. Its pages must reach them all, in either order.
"""

import json

from _chat import CONTROL, NO_RATE_LIMITS, in_parallel, room_of, send, text
from case import expect, run
from events import escape
from world import User

MESSAGES = 1500


async def story(world):
    (world.folder / "bridge.yaml").write_text(json.dumps({
        "id": "bridge", "url": None, "as_token": "a", "hs_token": "h", "sender_localpart": "bot", "namespaces": {}}))
    home = await world.server(top=f'{NO_RATE_LIMITS}\nappservices.registrations = ["bridge.yaml"]')
    bot = User(home, f"@bot:{home.name}", "a", "good.test")
    room = await room_of(bot)
    await in_parallel(MESSAGES, lambda n: send(bot, room, text(f"flux {n}"), query="" if CONTROL else "?ts=1700000000000"))
    await bot.timeline(room)  # It waits for the index.
    for order in ("recent", "rank"):
        wish = {"search_term": "flux", "order_by": order, "filter": {"limit": 100}, "event_context": {"before_limit": 0, "after_limit": 0}}
        found, query = [], ""
        while True:
            page = (await bot.must("POST", f"/search{query}", {"search_categories": {"room_events": wish}}))["search_categories"]["room_events"]
            found += [it["result"]["event_id"] for it in page["results"]]
            if "next_batch" not in page:
                break
            query = f"?next_batch={escape(page['next_batch'])}"
        expect(len(found) == len(set(found)) == MESSAGES, f"by {order} it gives {len(found)} results, {len(set(found))} of them different")


run(story)
