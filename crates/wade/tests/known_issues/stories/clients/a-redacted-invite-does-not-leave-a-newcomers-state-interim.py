"""Alice redacts the invite that Bob has accepted, which is then only in the auth chain. Carol joins from a third server,
whose state must not stay flagged as interim. CONTROL=1: nothing is redacted."""

from _mesh import CONTROL, Mesh, act, join, sync
from case import expect, run
from events import MEMBER, escape
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away, third = [await mesh.wade(it) for it in ("home", "away", "w1")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("private_chat")
    await act(alice, room, "invite", bob)
    invite = (await alice.state(room))[MEMBER, bob.id]["event_id"]
    await join(bob, room, home)
    if not CONTROL:
        await alice.must("PUT", f"/rooms/{escape(room)}/redact/{escape(invite)}/1", {})
    await act(alice, room, "invite", carol)
    await join(carol, room, home)

    async def is_final():
        return not (await sync(carol))["rooms"]["join"][room].get("org.riverbendcommons.interim_state")

    expect(await until(is_final, 25), "the newcomer's state stays flagged as interim")


run(story)
