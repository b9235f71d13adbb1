"""Alice bans Bob while Carol's server is cut off, and Carol writes two seconds later. Bob's own server has the
ban, and ends his `/messages` there. Search and `/event` must end there too."""

import asyncio

from _net import CONTROL, Net, at, scroll
from case import expect, run
from world import need, succeeded, until


async def story(world):
    net = Net(world, 2)
    one, two = await net.start()
    alice, bob, carol = await one.user("alice"), await one.user("bob"), await two.user("carol")
    room = await alice.create_room("private_chat")
    for user in (bob, carol):
        await alice.invite(room, user.id)
        succeeded(await user.try_join(room, one.name), "a join")
        await user.state(room)
    mend = net.cut([] if CONTROL else [two])
    await alice.must("POST", at(room, "/ban"), {"user_id": bob.id})
    await asyncio.sleep(2)
    said = await carol.say(room, "the new door code")
    mend()
    need(await until(lambda: alice.sees(room, said), 60), "Carol's message never came")
    found = await bob.must("POST", "/search", {"search_categories": {"room_events": {"search_term": "door"}}})
    routes = {"/search": found["search_categories"]["room_events"]["results"], "/event": await bob.sees(room, said),
              "/messages": said in [event["event_id"] for event in await scroll(bob, room)]}
    expect(not any(routes.values()), f"Bob reads a message from after his ban by {[name for name, it in routes.items() if it]}")


run(story)
