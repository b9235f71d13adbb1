"""A member without power puts into their own member event what Synapse on PostgreSQL cannot store.
Whatever Alice says afterwards must still reach Sam on Synapse, and another Synapse user must be able to join such a room.
Wade may refuse or mend the event. The control's member events have a short relation and label.
"""

import asyncio

from _reports import CONTROL, NO_RATE_LIMITS, Community, account, in_room, join, postgres, synapse_on
from case import expect, run
from events import MEMBER, escape, noise
from world import need, until

TEXT = "x" if CONTROL else "x\0"
RELATION = {"m.relates_to": {"rel_type": TEXT, "event_id": "$x"}}
LABEL = {"org.matrix.labels": [noise(30 if CONTROL else 3000)]}


async def story(world):
    async with postgres(world) as cluster:
        community = Community(world)
        home, synapse = await community.wade(top=NO_RATE_LIMITS), await synapse_on(cluster, community)
        alice, mallory, sam = await account(home, "alice"), await account(home, "mallory"), await account(synapse, "sam")

        def sent(extra):
            async def deed(room):
                await join(mallory, room)
                await mallory.call("PUT", in_room(room, f"state/{MEMBER}/{escape(mallory.id)}"), {"membership": "join", **extra})
            return deed

        async def pushed(room):
            peer = world.peer("m.evil.test")
            member = await peer.join(home, room)
            event = peer.event(room, MEMBER, {"membership": "join", **RELATION}, [member.last], [*member.auth, member.join_rules], peer.user, member.depth + 1)
            await peer.push(home, [peer.keep(event)])

        async def arrives_after(deed):
            room = await alice.create_room("public_chat", room_version="11")
            await join(sam, room, home)
            first = await alice.say(room, "first")
            need(await until(lambda: sam.sees(room, first), 30), "the first message did not arrive")
            await deed(room)
            await asyncio.sleep(2)
            said = [await alice.say(room, f"message {number}") for number in range(30)]
            return await until(lambda: sam.sees(room, said[-1]), 70, 2)

        async def lets_in_after(deed):
            room = await alice.create_room("public_chat", room_version="11", name="Room")
            await deed(room)
            if (await sam.try_join(room, home.name)).status != 200:
                return False
            return (await sam.call("GET", in_room(room, "members"), seconds=70)).status == 200

        outcomes = {"messages stop after a NUL in a relation": arrives_after(sent(RELATION)),
                    "messages stop after a long label": arrives_after(sent(LABEL)),
                    "messages stop after a peer's such event": arrives_after(pushed),
                    "a later join never gets the members": lets_in_after(sent(RELATION))}
        held = await asyncio.gather(*outcomes.values())
        expect(all(held), "on Synapse, " + "; ".join(name for name, it in zip(outcomes, held) if not it))


run(story)
