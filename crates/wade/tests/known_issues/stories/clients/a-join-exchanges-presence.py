"""Ada and Bob, on two servers, are both online when they start a chat. Each must be shown the other as online.
In the control they come online after the join.
"""

from _chat import CONTROL, SYNAPSE
from _mesh import Mesh, join, sync
from case import expect, run
from events import escape
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away = [await (mesh.synapse(it) if SYNAPSE else mesh.wade(it, top="presence.enabled = true")) for it in ("home", "away")]
    ada, bob = await home.user("ada"), await away.user("bob")
    if not CONTROL:
        await sync(ada), await sync(bob)
    room = await ada.create_room("private_chat", invite=[bob.id])
    await join(bob, room, home)
    await ada.say(room, "hello"), await bob.say(room, "hello")
    seen = []

    async def both_online():
        await sync(ada), await sync(bob)
        seen[:] = [(await one.must("GET", f"/presence/{escape(other.id)}/status"))["presence"] for one, other in ((ada, bob), (bob, ada))]
        return seen == ["online"] * 2

    expect(await until(both_online, 70, 2), f"after 70 s of syncing, they see each other as {seen}")


run(story)
