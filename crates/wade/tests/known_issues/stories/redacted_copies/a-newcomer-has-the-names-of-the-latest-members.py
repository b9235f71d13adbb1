"""In a room whose history is for the invited, as in Element's private rooms, Bob joins and then Carol.
Her server's full state has Bob's join without his name and avatar, for good.
CONTROL=1: the history is shared. SYNAPSE=1: Carol is on Synapse, which gets it right."""

import os

from _mesh import CONTROL, VISIBILITY, Mesh, join, setting
from case import expect, run
from events import MEMBER
from world import until


async def story(world):
    mesh = Mesh(world)
    home, away = await mesh.wade("home"), await mesh.wade("away")
    third = await (mesh.synapse() if os.environ.get("SYNAPSE") else mesh.wade("w2"))
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    rooms = []
    for _ in range(5):
        room = await alice.create_room("private_chat", name="team", initial_state=[
            setting(VISIBILITY, history_visibility="shared" if CONTROL else "invited")])
        for user in (bob, carol):
            await alice.invite(room, user.id)
            await join(user, room, home)
            await alice.say(room, "welcome")
        rooms.append(room)

    async def differences():
        both = [[(await user.state(room))[MEMBER, bob.id]["content"] for user in (alice, carol)] for room in rooms]
        return [(true, hers) for true, hers in both if true != hers]

    async def agree():
        return not await differences()

    await until(agree, int(os.environ.get("PATIENCE", 40)), 1)
    wrong = await differences()
    expect(not wrong, f"in {len(wrong)} of 5 rooms, Alice's and Carol's servers have Bob's join as {wrong[:1]}")


run(story, 900)
