"""Bob is online, the server restarts, and he does not come back. Ada's running client must be told that he is offline.
The control has no restart.
"""

from _chat import CONTROL, restart
from _mesh import join, sync
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    home = await world.server(top="presence.enabled = true")
    ada, bob = await home.user("ada"), await home.user("bob")
    await join(bob, await ada.create_room("public_chat"))
    await sync(bob)
    shown, since = {}, None

    async def shows(state):
        nonlocal since
        answer = await sync(ada, since, 2000)
        since = answer["next_batch"]
        shown.update((it["sender"], it["content"]["presence"]) for it in answer.get("presence", {}).get("events", []))
        return shown.get(bob.id) == state

    need(await until(lambda: shows("online"), 10), "Bob was never online")
    if not CONTROL:
        await restart(home)
    told = await until(lambda: shows("offline"), 100)
    asked = (await ada.must("GET", f"/presence/{escape(bob.id)}/status"))["presence"]
    expect(told, f"100 s later her syncs still have him {shown[bob.id]}, while GET /presence says {asked}")


run(story)
