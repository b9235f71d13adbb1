"""Carol denies a spammer's server while her own is briefly cut off and Bob joins the private room.
The ACL allows all three servers, so Alice and Bob must hear each other, at the latest after a restart."""

import asyncio

from _crossing import cross
from case import expect, run
from world import until


async def story(world):
    alice, bob, _, room = await cross(world, {"m.room.server_acl": {"allow": ["*"], "deny": ["evil.test"]}})
    await asyncio.sleep(3)
    hers, his = await alice.say(room, "hello Bob"), await bob.say(room, "hello Alice")

    async def heard():
        return [await bob.sees(room, hers), await alice.sees(room, his)]

    async def both():
        return all(await heard())

    if not await until(both, 40, 1):
        await bob.server.stop()
        await bob.server.start()
    expect(await until(both, 30, 1), "after 70 s and a restart, Bob has Alice's message: {}, and she has his: {}. ".format(*await heard())
           + f"His server's ACL is {(await bob.state(room))['m.room.server_acl', '']['content']}")


run(story)
