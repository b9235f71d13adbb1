"""One honest witness must be enough to stop a forgery (ruling 9).

Mallory joins Bob's private room on a made-up state, and there shuts Bob's server out by an ACL. Bob then invites Alice.
"""

from _spying import Forgery, learn_create_event
from case import expect, run
from events import escape
from world import succeeded


async def story(world):
    home, away, evil = await world.server("wade.home.test"), await world.server("wade.away.test"), world.peer("m.evil.test")
    alice, mallory, bob = await home.user("alice"), await home.user("mallory"), await away.user("bob")
    room = await bob.create_room("private_chat", room_version="12")
    create = await learn_create_event(bob, room, evil)
    forgery = Forgery(room, bob.id, users={mallory.id: 100})
    forgery.serve(evil, [create, *forgery.events])
    succeeded(await mallory.try_join(room, evil.name, seconds=15), "Mallory's join")
    await mallory.must("PUT", f"/rooms/{escape(room)}/state/m.room.server_acl/", {"allow": ["*"], "deny": ["*.away.test"]})

    invite = await bob.call("POST", f"/rooms/{escape(room)}/invite", {"user_id": alice.id})
    expect(invite.status == 200, f"Bob's invite gives {invite.status}")
    expect((await alice.try_join(room, away.name, seconds=40)).status == 200, "Alice cannot join the true room")


run(story)
