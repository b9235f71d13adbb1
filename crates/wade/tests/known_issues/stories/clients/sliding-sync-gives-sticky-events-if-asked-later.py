"""Sliding sync gives the sticky events of the rooms in its windows. Bob's client turns that extension on in its
second request. It never gets the sticky event that was there at its first, so it sees nobody in a running call.
"""

import json

from _chat import CONTROL, Sliding, one_server, room_of, send, text
from case import expect, run


async def story(world):
    server = await one_server(world)
    alice, bob = await server.user("alice"), await server.user("bob")
    room = await room_of(alice, bob)
    sticky = await send(alice, room, text("in a call"), query="?org.matrix.msc4354.sticky_duration_ms=3600000")
    connection, answers = Sliding(bob), []
    for is_enabled in (CONTROL, True, True):
        await alice.say(room, "do join")
        answers.append(await connection.ask(lists={"all": {"ranges": [[0, 19]], "timeline_limit": 1, "required_state": []}},
                                            extensions={"org.matrix.msc4354.sticky_events": {"enabled": is_enabled}}))
    expect(sticky in json.dumps(answers), "no answer has the room's sticky event")


run(story)
