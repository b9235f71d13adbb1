"""In a partition Alice closes the room and sends 600 messages. The other side sends 1,500, and then Nina joins there. Her
join loses at the heal, and her own server must come to the same state as the rest. The control has Alice send 100."""

import asyncio
import os

from _many import CONTROL, Cluster, chatter, join, more_domains, note, put_state
from case import expect, run
from events import MEMBER
from world import need, until

WAIT = int(os.environ.get("WAIT", 75))
more_domains(5)


async def story(world):
    cluster = Cluster(world)
    servers = await cluster.start(5)
    alice, *others, nina = [await server.user(name) for server, name in zip(servers, ("alice", "bob", "carol", "dave", "nina"))]
    room = await alice.create_room("public_chat")
    for user in others:
        await join(user, room, alice.server)
        await user.state(room)
    hello = await alice.say(room, "hello")
    for user in others:
        need(await until(lambda: user.sees(room, hello), 30), "Alice was not heard")

    cluster.cut(servers[:1], servers[1:])
    await put_state(alice, room, "m.room.join_rules", "", {"join_rule": "invite"})
    await chatter([alice], room, 100 if CONTROL else 600, [])
    await chatter(others[:1], room, 1500, [])
    await join(nina, room, others[0].server)
    await nina.state(room)
    # Time for the others to confirm her join.
    await asyncio.sleep(40)
    cluster.heal()

    async def has_lost():
        return all([(MEMBER, nina.id) not in await user.state(room) for user in (alice, *others)])

    async def knows():
        return room not in await nina.rooms()

    need(await until(has_lost, 60, 1), "Nina's join did not lose")
    note("her join has lost")
    if not await until(knows, WAIT, 1):
        sent = await nina.call(*nina.message(room, "is anybody there?"))
        await asyncio.sleep(10)
        expect(False, f"{WAIT} s after all others dropped Nina she is joined at home, her send gets {sent.status}, and Bob "
                      f"{'sees' if await others[0].sees(room, sent.body.get('event_id', '$none')) else 'does not see'} it; "
                      f"10 s later she is {'out' if await knows() else 'still joined'}")
    note("she knows")


run(story, WAIT + 240)
