"""A user who is banned does not stay joined at home.

The plain server acknowledges the ban and loses it with its disk. Its user only reads, which its receipts show.
"""

import asyncio

from case import expect, run
from events import escape, now
from world import need, succeeded, until


async def story(world):
    home, plain = await world.server(), world.peer("plain.good.test")
    alice = await home.user("alice")
    room = await alice.create_room("public_chat")
    member = await plain.join(home, room)
    await alice.must("POST", f"/rooms/{escape(room)}/ban", {"user_id": plain.user})

    def is_told():
        pushed = [event for request in plain.heard if "/v1/send/" in request.path for event in request.body["pdus"]]
        return any(event["content"].get("membership") == "ban" for event in pushed)

    # It is pushed at once, and again with the heads that leave the server out.
    for _ in range(2):
        need(await until(is_told, 60), "the ban was not pushed")
        await asyncio.sleep(2)
        plain.heard.clear()

    receipts = {room: {"m.read": {plain.user: {"event_ids": [member.last], "data": {"ts": now()}}}}}
    transaction = {"origin": plain.name, "origin_server_ts": now(), "pdus": [], "edus": [{"edu_type": "m.receipt", "content": receipts}]}
    succeeded(await plain.request(home, "PUT", "/v1/send/receipt", transaction), "the receipt")
    expect(await until(is_told, 40), "a server that still acts as a member is not told of the ban again")


run(story)
