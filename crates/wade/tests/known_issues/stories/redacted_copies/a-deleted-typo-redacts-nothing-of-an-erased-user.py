"""Room version 10 with `joined` history, on a Synapse. Eve sets the topic and the power levels (only moderators invite), and says
something that Bob, on Wade, reads. Bob leaves. Eve closes her account with `erase`. Alice deletes a few typos of her own. Bob
rejoins. Nobody has redacted anything of Eve's, so his server must keep her message, topic and power levels.
CONTROL=1: Alice leaves her typos."""

import asyncio

from _real import PASSWORD, account
from _rooms import CONTROL, VISIBILITY, Friends, act, hears, join, learns, membership, path, put_state, redact, setting
from case import expect, run
from events import POWER

TOPIC = "m.room.topic"


async def story(world):
    friends = Friends(world)
    home, away = await asyncio.gather(friends.synapse("home"), friends.wade("away"))
    alice, eve, bob, dave = await home.user("alice"), await account(home, "eve"), await away.user("bob"), await away.user("dave")
    room = await alice.create_room("public_chat", room_version="10", initial_state=[setting(VISIBILITY, history_visibility="joined")],
                                   power_level_content_override={"users": {alice.id: 100, eve.id: 100}})
    await join(eve, room, home)
    state = await join(bob, room, home)
    await put_state(eve, room, TOPIC, {"topic": "We meet on Fridays"})
    await put_state(eve, room, POWER, {**state[POWER, ""]["content"], "invite": 75})
    said = await eve.say(room, "the minutes of our meeting")
    await hears(bob, room, said)
    await act(bob, room, "leave")
    await learns(alice, room, bob, "leave")
    login = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": "eve"}, "password": PASSWORD}
    await eve.must("POST", "/account/deactivate", {"erase": True, "auth": login})
    for _ in range(6):
        typo = await alice.say(room, "tpyo")
        if not CONTROL:
            await redact(alice, room, typo)
    await join(bob, room, home)
    await asyncio.sleep(45)

    async def view(user):
        return {"topic": (await user.must("GET", path(room, "state", TOPIC, ""))).get("topic"),
                "invite": (await user.must("GET", path(room, "state", POWER, ""))).get("invite"),
                "message": (await user.must("GET", path(room, "event", said)))["content"].get("body"),
                "Dave": await membership(user, room, dave)}
    invite = await bob.call("POST", path(room, "invite"), {"user_id": dave.id})
    await asyncio.sleep(3)
    hers, his = await view(alice), await view(bob)
    expect(hers == his, f"Alice has {hers} and Bob {his}. His invite without power gave {invite.status}")


run(story)
