"""On PostgreSQL, a member takes a nickname of one word of 3,000 letters, says it once, and leaves.
From then on the room gets no new thread, edit or reaction in `/threads` or `/relations`, even after a redaction and a restart.
"""

import random
import string

from _chat import CONTROL, NO_RATE_LIMITS, call, redact, restart, room_of, send, set_state, text
from _operating import postgres
from case import expect, run
from events import escape
from world import succeeded, until


async def story(world):
    async with postgres(world) as database:
        server = await world.server(top=f'{NO_RATE_LIMITS}\nstorage.url = "{database.url}"')
        alice, mallory = await server.user("alice"), await server.user("mallory")
        room = await room_of(alice, mallory)
        name = "".join(random.choices(string.ascii_lowercase, k=2000 if CONTROL else 3000))
        await set_state(mallory, room, "m.room.member", {"membership": "join", "displayname": name}, mallory.id)
        said = await mallory.say(room, name)
        await mallory.must("POST", f"/rooms/{escape(room)}/leave", {})
        for n in range(130):
            await alice.say(room, f"chat {n}")
        await redact(alice, room, said)
        await restart(server)
        root = await alice.say(room, "who has a soldering iron?")
        await send(alice, room, text("found mine", thread=root))

        async def lengths():
            paths = [f"/v1/rooms/{escape(room)}/{rest}" for rest in ("threads", f"relations/{escape(root)}")]
            return [len(succeeded(await call(alice, "GET", path), path)["chunk"]) for path in paths]

        async def is_listed():
            return await lengths() == [1, 1]

        await until(is_listed, 15, 1)
        threads, replies = await lengths()
        await server.stop()
        expect((threads, replies) == (1, 1), f"with 200, /threads lists {threads} of 1 thread and /relations {replies} of 1 reply")


run(story)
