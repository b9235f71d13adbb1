"""Alice, of Synapse, joins Bob's private room after his server's backup. Synapse does not call after the restore,
so his server must ask it, by the ledger, before it signs. Otherwise `joined` history keeps his next message from her.

CONTROL=1: she joins before the backup.
"""

from _mesh import CONTROL, VISIBILITY, Mesh, join, scroll, setting, texts
from _net import backup, restore
from case import expect, run
from world import need, until


async def story(world):
    mesh = Mesh(world)
    synapse, away = await mesh.synapse(), await mesh.wade("away", federation="restored_wait_s = 2")
    alice, bob = await synapse.user("alice"), await away.user("bob")

    async def tell(one, other, text):
        said = await one.say(room, text)
        need(await until(lambda: other.sees(room, said), 20), f"`{text}` was not heard")

    room = await bob.create_room("private_chat", initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await bob.invite(room, alice.id)
    if CONTROL:
        await join(alice, room, away)
    copy = await backup(away)
    await join(alice, room, away)
    await tell(alice, bob, "hello")
    await tell(bob, alice, "welcome")
    await restore(away, copy)
    said = await bob.say(room, "important")
    await tell(alice, bob, "any news?")
    await tell(bob, alice, "see above")
    has_come = await until(lambda: alice.sees(room, said), 20)
    expect(has_come, f"Bob's `important` was confirmed, but Alice has only {texts((await scroll(alice, room))[0])[::-1]}")


run(story)
