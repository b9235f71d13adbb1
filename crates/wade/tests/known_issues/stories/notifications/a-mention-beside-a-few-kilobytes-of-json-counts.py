"""Bob hears of a room only when he is mentioned. A monitoring bot mentions him, and attaches the readings that
set it off: 300 small objects in 3 KB. Push rules take that content for empty, so he is not told.
"""

from _chat import CONTROL, one_server, room_of, send, text, unread
from case import expect, run
from events import escape


async def story(world):
    server = await one_server(world)
    bot, bob = await server.user("bot"), await server.user("bob")
    room = await room_of(bot, bob)
    await bob.must("PUT", f"/pushrules/global/room/{escape(room)}", {"actions": []})
    readings = [{"c": n} for n in range(100 if CONTROL else 300)]
    await send(bot, room, {**text("the freezer is thawing", mentions=bob), "org.example.readings": readings})
    counts = await unread(bob, room)
    expect(counts == (1, 1), f"Bob's notifications and highlights are {counts} after a mention")


run(story)
