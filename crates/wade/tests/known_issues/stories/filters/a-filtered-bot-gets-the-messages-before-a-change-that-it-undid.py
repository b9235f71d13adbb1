"""A bot filters out its own events. Bob gives it a command, Cat joins, and the bot kicks Cat. Its next sync must have the command.
The control has no kick.
"""
from _chat import CONTROL, one_server, room_of, sync
from case import expect, run
from events import escape


async def story(world):
    server = await one_server(world)
    bot, bob, cat = [await server.user(name) for name in ("bot", "bob", "cat")]
    room, wish = await room_of(bot, bob), {"room": {"timeline": {"not_senders": [bot.id], "limit": 50}}}
    since = (await sync(bot, wish=wish))["next_batch"]
    command = await bob.say(room, "!remind me")
    await cat.try_join(room, server.name)
    if not CONTROL:
        await bot.must("POST", f"/rooms/{escape(room)}/kick", {"user_id": cat.id})
    timeline = (await sync(bot, since, wish))["rooms"]["join"][room]["timeline"]
    expect(command in [it["event_id"] for it in timeline["events"]], f"the timeline lacks the command: {timeline}")


run(story)
