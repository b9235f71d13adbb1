"""In a partition a peer says 30 things and Synapse's user 40. Synapse then fetches only the peer's last 11, and leaves the rest to backfill.

After the move, scrolling must bring those too. CONTROL=1 restarts Synapse in place of the move.
"""

from _moving import CONTROL, Community, account, history, move_to_wade
from case import expect, run
from events import event_id, now
from world import need, succeeded, until


async def story(world):
    home = await Community(world).synapse()
    ada, peer = await account(home, "ada"), world.peer("peer.good.test")
    room = await ada.create_room("public_chat", room_version="11")
    member = await peer.join(home, room)
    state = [event["event_id"] for event in (await ada.state(room)).values()]
    theirs = [member.message(f"theirs {n}") for n in range(30)]
    ids = list(map(event_id, theirs))

    def backfill(request, _):
        last = max((ids.index(it) for it in request.query.getall("v") if it in ids), default=-1)
        return {"origin": peer.name, "origin_server_ts": now(), "pdus": theirs[:last + 1][::-1][:int(request.query["limit"])]}

    peer.routes["/state_ids/"] = lambda *_: {"pdu_ids": state, "auth_chain_ids": state}
    peer.routes["/backfill/"] = backfill
    for n in range(40):
        await ada.say(room, f"ours {n}")
    # As Synapse does after an outage, the peer sends only its latest event.
    succeeded(await peer.push(home, theirs[-1:]), "the push")
    need(await until(lambda: ada.sees(room, ids[-1]), 20), "Synapse did not take the latest event")
    if CONTROL:
        await home.stop()
        await home.start()
    else:
        await move_to_wade(world, home)

    async def missing():
        return set(ids) - {event["event_id"] for event in await history(ada, room)}

    async def is_whole():
        return not await missing()

    expect(await until(is_whole, 60, 3), f"after a minute of scrolling to the room's start, {len(await missing())} of the peer's 30 messages are missing")


run(story)
