"""A running client is given every new read receipt, in one sync or in the next."""

import asyncio

from case import expect, run
from events import MEMBER, escape, event_id, make_event, now
from world import need, politely, succeeded, until


async def story(world):
    home, peer = await world.server(top="limits.rate_limits = false"), world.peer("plain.good.test")
    alice = await home.user("alice")
    room = await alice.create_room("public_chat")
    member, readers, joins = await peer.join(home, room), [f"@reader{n}:{peer.name}" for n in range(260)], []
    for reader in readers:
        joins.append(peer.keep(make_event(peer.key, room, reader, MEMBER, {"membership": "join"}, [member.last],
                                          [*member.basis, member.join_rules], reader, member.depth + len(joins) + 1)))
        member.last = event_id(joins[-1])
    for start in range(0, len(joins), 50):
        succeeded(await politely(lambda: peer.push(home, joins[start:start + 50])), "the joins")
    need(await until(lambda: alice.sees(room, member.last), 40), "the readers did not join")
    said = await alice.say(room, "Hello")

    async def sync(since):
        """The next token, and whose receipts came."""
        answer = await alice.must("GET", "/sync?timeout=0" + (f"&since={since}" if since else ""))
        events = answer.get("rooms", {}).get("join", {}).get(room, {}).get("ephemeral", {}).get("events", ())
        return answer["next_batch"], {user for event in events if event["type"] == "m.receipt"
                                      for user in event["content"].get(said, {}).get("m.read", ())}

    # One client keeps up, which shows that the server has taken every receipt. The other is away meanwhile.
    away = since = (await sync(None))[0]
    for start in range(0, len(readers), 20):
        some, seen = readers[start:start + 20], set()
        receipts = {room: {"m.read": {reader: {"event_ids": [said], "data": {"ts": now()}} for reader in some}}}
        transaction = {"origin": peer.name, "origin_server_ts": now(), "pdus": [], "edus": [{"edu_type": "m.receipt", "content": receipts}]}
        succeeded(await politely(lambda: peer.request(home, "PUT", f"/v1/send/receipts{start}", transaction)), "the receipts")
        while not seen.issuperset(some):
            await asyncio.sleep(0.1)
            since, new = await sync(since)
            seen |= new

    seen = set()
    for _ in range(5):
        away, new = await sync(away)
        seen |= new
    expect(seen.issuperset(readers), "a client that was away never gets the older receipts")


run(story, 110)
