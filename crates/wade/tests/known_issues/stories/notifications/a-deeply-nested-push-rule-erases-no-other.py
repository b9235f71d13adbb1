"""Bob has a keyword and a muted room. A client of his adds a rule whose tweak is nested 124 levels deep.
It gets 200. The stored rules can then no longer be parsed, so they are replaced by the defaults, for good.
"""

from _chat import CONTROL, one_server, room_of
from case import expect, run
from events import escape


async def story(world):
    server = await one_server(world)
    bob = await server.user("bob")
    own = {"/pushrules/global/content/pump": {"pattern": "pump", "actions": ["notify"]},
           f"/pushrules/global/room/{escape(await room_of(bob))}": {"actions": []}}
    for path, rule in own.items():
        await bob.must("PUT", path, rule)
    value = {}
    for _ in range(100 if CONTROL else 123):
        value = {"a": value}
    odd = await bob.call("PUT", "/pushrules/global/override/odd", {"conditions": [], "actions": [{"set_tweak": "x", "value": value}]})
    await bob.call("DELETE", "/pushrules/global/override/odd")
    statuses = [(await bob.call("GET", path)).status for path in own]
    expect(statuses == [200, 200], f"the odd rule got {odd.status}, and Bob's keyword and muted room now give {statuses}")


run(story)
