"""A suspended user may redact their own message, also by `/send/m.room.redaction`.
The control uses `/redact`.
"""

import json

from _chat import CONTROL, one_server, room_of, send, text
from case import expect, run
from events import escape
from world import CLIENT_PORT, need


async def story(world):
    server = await one_server(world)
    bob = await server.user("bob")
    room = await room_of(bob)
    message = await send(bob, room, text("sorry"))
    token = (server.data / "operator.token").read_text().strip()
    done = await world.http("good.test", "PUT", f"http://{server.address}:{CLIENT_PORT}/_synapse/admin/v1/suspend/{escape(bob.id)}",
                            json.dumps({"suspend": True}), {"Authorization": f"Bearer {token}"})
    need(done.status == 200, "the suspension failed")
    path = f"redact/{escape(message)}" if CONTROL else "send/m.room.redaction"
    answer = await bob.call("PUT", f"/rooms/{escape(room)}/{path}/1", {"redacts": message})
    expect(answer.status == 200, f"redacting his own message gives {answer.status} {answer.body.get('errcode')}")


run(story)
