"""A sliding sync whose `pos` is accepted after a restart must not repeat its timelines.
The control has no restart.
"""

from _chat import CONTROL, Sliding, one_server, restart, room_of, send, text
from case import expect, run


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room, client = await room_of(alice, bob), Sliding(bob)
    lists = {"all": {"ranges": [[0, 9]], "timeline_limit": 5, "required_state": []}}
    await client.ask(lists=lists)
    message = await send(alice, room, text("once"))
    answers = [await client.ask(lists=lists)]
    if not CONTROL:
        await restart(server)
    answers.append(await client.ask(lists=lists))
    times = sum(e["event_id"] == message for it in answers for e in it["rooms"].get(room, {}).get("timeline", []))
    expect(times == 1, f"one connection was given a message {times} times")


run(story)
