"""Q165 (redacted content is hidden), ruling 26 (a server that comes back learns what was redacted meanwhile). Plain use, no fault.

Bob's server holds Alice's message, and he leaves. Alice redacts it. Later Carol, of Bob's server, who has never been in the room, joins,
gets full state, and leaves again. From then on /event and /search give her the redacted text, for good.
The visit must be shorter than 2 s, or than 30 s through Synapse (SYNAPSE=1). She can read the text during that time too.

Cause: `fill_absence` (wade-federation/src/membership/absences.rs) pauses, and then waits for `is_comparable`, which needs a member.
Nothing holds back the earlier participation's content from a new reader while the absence is unfetched.
CONTROL=1: she stays.
"""

import asyncio
import os

from _mesh import CONTROL, Proxied, act, join, learns
from _net import at
from case import expect, run
from events import escape
from world import need, until


class SlowHistory(Proxied):
    """No page comes during the visit, however long that takes on a busy machine."""

    async def meddle(self, source, target, request):
        if "/backfill/" in request.path:
            await self.may_pass.wait()


async def story(world):
    mesh = SlowHistory(world)
    mesh.may_pass = asyncio.Event()
    mesh.may_pass.set()
    home, away = await (mesh.synapse() if os.environ.get("SYNAPSE") else mesh.wade("home")), await mesh.wade("away")
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await away.user("carol")
    room = await alice.create_room("public_chat", room_version="12")
    await join(bob, room, home)
    said = await alice.say(room, "my password is hunter2")
    need(await until(lambda: bob.sees(room, said), 10), "Alice was not heard")
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    await alice.must("PUT", at(room, f"/redact/{escape(said)}/1"), {})
    for n in range(200):
        await alice.say(room, str(n))
    mesh.may_pass.clear()
    await join(carol, room, home)
    if not CONTROL:
        await act(carol, room, "leave")
        await learns(alice, room, carol, "leave")
    mesh.may_pass.set()

    async def routes():
        found = {"/event": await carol.call("GET", at(room, f"/event/{escape(said)}")),
                 "/search": await carol.call("POST", "/search", {"search_categories": {"room_events": {"search_term": "password"}}})}
        return [route for route, answer in found.items() if "hunter2" in str(answer.body)]

    async def is_hidden():
        return not await routes()

    is_in_time = await until(is_hidden, 45 if os.environ.get("SYNAPSE") else 15)
    expect(is_in_time, f"Carol first joined after the redaction, and still reads the text by {await routes()}")


run(story)
