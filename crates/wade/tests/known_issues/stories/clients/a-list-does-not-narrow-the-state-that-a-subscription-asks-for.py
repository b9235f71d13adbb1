"""A sliding sync subscribes to an encrypted room with `["*", "*"]`, to get all its members. Its room list
asks for its own member event. The room is owed what either asks for, and comes with no member but the user.
"""

from _chat import CONTROL, Sliding, one_server, room_of
from _real import ENCRYPTED
from case import expect, run


async def story(world):
    server = await one_server(world)
    alice, bob, carol = [await server.user(name) for name in ("alice", "bob", "carol")]
    room = await room_of(alice, bob, carol, preset="private_chat", initial_state=ENCRYPTED)
    for_the_list = [["m.room.name", ""]] + ([] if CONTROL else [["m.room.member", "$ME"]])
    answer = await Sliding(alice).ask(
        lists={"all": {"ranges": [[0, 19]], "timeline_limit": 1, "required_state": for_the_list}},
        room_subscriptions={room: {"timeline_limit": 1, "required_state": [["*", "*"]]}})
    members = sorted(it["state_key"] for it in answer["rooms"][room]["required_state"] if it["type"] == "m.room.member")
    expect(len(members) == 3, f"a subscription to all the state of a room of three has the members {members}")


run(story)
