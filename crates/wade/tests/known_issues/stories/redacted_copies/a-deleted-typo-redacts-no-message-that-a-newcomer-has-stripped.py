"""Three Wade servers, room version 10. Bob reads a message of Eve's, who then closes her account with `erase`. While his server is
down, Carol, a moderator, joins, and her server rightly gets that message stripped. She deletes a typo of her
own, and then that redaction. Bob must still have Eve's message, as Alice does. CONTROL=1: no outage."""

import asyncio

from _real import PASSWORD, account
from _rooms import CONTROL, Friends, hears, join, learns, path, redact, scroll
from case import expect, run


async def story(world):
    friends = Friends(world)
    one, two, three = [await friends.wade(domain, "limits.rate_limits = false") for domain in ("home", "away", "w1")]
    alice, eve, bob, carol = await one.user("alice"), await account(one, "eve"), await two.user("bob"), await three.user("carol")
    room = await alice.create_room("public_chat", room_version="10", power_level_content_override={"users": {alice.id: 100, carol.id: 50}})
    await join(eve, room, one)
    await join(bob, room, one)
    said = await eve.say(room, "the minutes of our meeting")
    await hears(bob, room, said)
    login = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "eve"}, "password": PASSWORD}
    await eve.must("POST", "/account/deactivate", {"erase": True, "auth": login})
    await learns(bob, room, eve, "leave")
    if not CONTROL:
        await two.stop()
    await join(carol, room, one)
    await scroll(carol, room)
    typo = await carol.say(room, "tpyo")
    redaction = (await carol.must("PUT", path(room, "redact", typo, "1"), {"reason": "oops"}))["event_id"]
    await asyncio.sleep(1)
    await redact(carol, room, redaction)
    last = await carol.say(room, "never mind")
    await hears(alice, room, last)
    await asyncio.sleep(17)
    if not CONTROL:
        await two.start()
    await hears(bob, room, last)
    await asyncio.sleep(35)
    shown = [(await user.must("GET", path(room, "event", said)))["content"] for user in (alice, bob)]
    expect(all(shown), "the message that nobody redacted is {} for Alice and {} for Bob".format(*shown))


run(story)
