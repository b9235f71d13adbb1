"""Bob enters a restricted room of version 8, and a moderator redacts his join for its name. A Wade that joins later
must have the same members as the first, and show Bob's messages. The control's room has version 9.
"""

from _reports import CONTROL, NO_RATE_LIMITS, account, in_room, is_heard, join, try_redact
from case import expect, run
from events import JOIN_RULES, MEMBER


async def story(world):
    home, away = await world.server(top=NO_RATE_LIMITS), await world.server("wade.away.test", top=NO_RATE_LIMITS)
    alice, bob, carol = await account(home, "alice"), await account(home, "bob"), await account(away, "carol")
    space = await alice.create_room("public_chat")
    rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
    room = await alice.create_room("private_chat", room_version="9" if CONTROL else "8", initial_state=[{"type": JOIN_RULES, "content": rules}])
    await join(bob, space)
    await join(bob, room)
    await try_redact(alice, room, (await alice.state(room))[MEMBER, bob.id]["event_id"])
    await alice.invite(room, carol.id)
    await join(carol, room, home)
    heard = await is_heard(bob, carol, room, 60)
    here, there = [set((await user.must("GET", in_room(room, "joined_members")))["joined"]) for user in (alice, carol)]
    expect(heard and here == there, f"60 s later the newcomer lacks the members {sorted(here - there)}, and {'has' if heard else 'lacks'} Bob's message")


run(story)
