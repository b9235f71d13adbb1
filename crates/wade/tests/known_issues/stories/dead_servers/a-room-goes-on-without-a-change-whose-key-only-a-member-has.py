"""A dead moderator's change does not count while nobody whom we trust has its key.

The other moderator's server is gone too, and has left no signature on the key. A member passes on the events and the key, just as a forger would.
"""

from case import expect, run
from events import MEMBER, Key, escape, event_id, make_event
from world import need, refusal, succeeded, until


async def story(world):
    home, witness, plain = await world.server(), world.peer("witness.shady.test"), world.peer("plain.good.test")
    alice, key = await home.user("alice"), Key("far.w5.test:29448")
    moderator, chain = f"@someone:{key.server}", []
    levels = {"users": {alice.id: 100, witness.user: 100, moderator: 50}}
    room = await alice.create_room("public_chat", room_version="11", power_level_content_override=levels)
    await witness.join(home, room)
    witness.routes = {"/": lambda *_: refusal(502, "M_UNKNOWN")}
    member = await plain.join(home, room)
    before = succeeded(await plain.request(home, "GET", f"/v1/state/{escape(room)}?event_id={escape(member.last)}"), "the state")["pdus"]

    document = key.document()
    signed = {name: value for name, value in document.items() if name != "signatures"}
    document["signatures"] |= plain.key.signatures(signed)

    def state(request, _):
        ids = list(map(event_id, chain))
        if request.query["event_id"] not in ids:
            return {"pdus": before, "auth_chain": before}
        earlier = [*before, member.join, *chain[:ids.index(request.query["event_id"])]]
        return {"pdus": list({(e["type"], e["state_key"]): e for e in earlier}.values()), "auth_chain": earlier}

    def state_ids(request, _):
        return {"pdu_ids": list(map(event_id, state(request, _)["pdus"])), "auth_chain_ids": []}

    def add(signer, sender, kind, content, auth, state_key):
        parent = event_id(chain[-1]) if chain else member.last
        chain.append(plain.keep(make_event(signer, room, sender, kind, content, [parent], auth, state_key, member.depth + len(chain) + 1)))
        return event_id(chain[-1])

    plain.routes.update({"/key/v2/query": lambda *_: {"server_keys": [document]}, "/v1/state/": state, "/state_ids/": state_ids})
    join = add(key, moderator, MEMBER, {"membership": "join"}, [*member.basis, member.join_rules], moderator)
    add(key, moderator, "m.room.topic", {"topic": "news"}, [*member.basis, join], "")
    said = add(plain.key, plain.user, "m.room.message", {"body": "Good news"}, member.auth, None)
    succeeded(await plain.push(home, chain), "the push")
    need(await until(lambda: alice.sees(room, said), 60), "the room did not go on")

    async def counts():
        return ("m.room.topic", "") in await alice.state(room)

    expect(not await until(counts, 40, 1), "the topic counts on a member's word for its key")


run(story)
