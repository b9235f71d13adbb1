"""An alarm script logs in under a fixed device ID, sends with transaction IDs from 1 on, and logs out, which
deletes the device. Its next run is a new device, whose message and to-device message get 200 and are never sent.
"""

from _chat import CONTROL, one_server, restart, room_of
from _devices import Inbox, password_of, register
from case import expect, run
from events import escape
from world import User, succeeded


async def story(world):
    server = await one_server(world)
    alarm, bob = await register(server, "alarm"), await register(server, "bob")
    room = await room_of(alarm, bob)
    texts = ["all is well", "the cellar is flooded"]
    for number, body in enumerate(texts):
        wish = {**password_of(alarm), "device_id": f"SCRIPT{number if CONTROL else ''}"}
        token = succeeded(await server.client("POST", "/v3/login", wish), "logging in")["access_token"]
        script = User(server, alarm.id, token, "good.test")
        await script.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/1", {"msgtype": "m.text", "body": body})
        await script.must("PUT", "/sendToDevice/org.example.alarm/2", {"messages": {bob.id: {"*": {"body": body}}}})
        await script.must("POST", "/logout", {})
        await restart(server)  # So no short-lived cache of answers is to blame.
    said = [it["content"]["body"] for it in (await bob.timeline(room))[::-1] if it["type"] == "m.room.message"]
    received = [it["body"] for it in await Inbox(bob).read()]
    expect(said == received == texts, f"both runs got 200, but the room has only {said} and Bob's device {received}")


run(story)
