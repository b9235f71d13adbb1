"""Ada withdraws an invite while the invitee's server is down, so Synapse owes it that event. So does Wade, after the import.
CONTROL=1 restarts Synapse instead."""

import asyncio

from _moving import CONTROL, Community, account, move_to_wade
from case import expect, run
from events import escape
from world import need, refusal, until


async def story(world):
    home = await Community(world).synapse()
    ada, peer = await account(home, "ada"), world.peer("peer.good.test")
    room = await ada.create_room("private_chat", room_version="11")
    # Synapse catches a server up only if it has reached it before.
    shared = await ada.create_room("public_chat", room_version="11")
    await peer.join(home, shared)
    await ada.say(shared, "hello")
    need(await until(lambda: peer.was_asked("/send/"), 10), "Synapse sent nothing")
    await ada.invite(room, peer.user)
    await asyncio.sleep(1)

    def was_sent():
        return any(event["content"].get("membership") == "leave" for it in peer.heard if "/send/" in it.path for event in it.body["pdus"])

    peer.routes["/v1/send/"] = lambda *_: refusal(502, "M_UNKNOWN")
    await ada.must("POST", f"/rooms/{escape(room)}/kick", {"user_id": peer.user})
    need(await until(was_sent, 10), "Synapse did not try to send it")
    await asyncio.sleep(1)
    await home.stop()
    peer.heard.clear()
    peer.routes["/v1/send/"] = lambda *_: {"pdus": {}}
    if CONTROL:
        await home.start()
    else:
        home = await move_to_wade(world, home)
    await peer.push(home, [])
    ada.server = home
    await ada.say(shared, "hello again")
    expect(await until(was_sent, 60), "the invitee's server is back, and after a minute has not been sent the end of the invite")


run(story)
