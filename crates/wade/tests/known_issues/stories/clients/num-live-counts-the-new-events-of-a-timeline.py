"""Sliding sync's `num_live` must leave out an ignored user's message, and count the messages before a kick.
In the control nobody is ignored or kicked.
"""

from _chat import CONTROL, Sliding, one_server, room_of, send, text
from case import expect, run
from events import escape


async def story(world):
    server = await one_server(world)
    alice, bob, carol = [await server.user(name) for name in ("alice", "bob", "carol")]
    room, client, wrong = await room_of(alice, bob, carol), Sliding(bob), []
    lists = lambda limit: {"all": {"ranges": [[0, 9]], "timeline_limit": limit, "required_state": []}}
    if not CONTROL:
        await bob.must("PUT", f"/user/{escape(bob.id)}/account_data/m.ignored_user_list", {"ignored_users": {carol.id: {}}})
    await send(alice, room, text("old"))
    await client.ask(lists=lists(1))
    for speakers, kicks, new in (((alice, carol), False, 1), ((alice, alice), not CONTROL, 3)):
        for user in speakers:
            await send(user, room, text("new"))
        if kicks:
            await alice.must("POST", f"/rooms/{escape(room)}/kick", {"user_id": bob.id})
        live, new = (await client.ask(lists=lists(5)))["rooms"][room]["num_live"], 2 if CONTROL else new
        wrong += [f"num_live is {live} for {new} new events"] * (live != new)
    expect(not wrong, "; ".join(wrong))


run(story)
