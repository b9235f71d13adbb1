"""While Bob's clients are away, a moderator redacts the topic and a member's abusive name, and the talk goes on.
Having added up their syncs, of either kind, they must have the server's state. In the control the redactions are within the timeline.
"""

from _reports import CONTROL, account, in_room, join, set_state, slide, subject, sync
from case import expect, run
from events import MEMBER, escape

WISH = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 10, "required_state": [["*", "*"]]}}}


def add(state, events):
    for event in events:
        if "state_key" in event:
            state[event["type"], event["state_key"]] = event
        elif event["type"] == "m.room.redaction":
            for target in state.values():
                if target["event_id"] == event["content"]["redacts"]:
                    target["content"] = {key: value for key, value in target["content"].items() if key == "membership"}


async def story(world):
    home = await subject(world)
    alice, bob, troll = [await account(home, name) for name in ("alice", "bob", "troll")]
    room = await alice.create_room("public_chat", room_version="11")
    await join(bob, room)
    await join(troll, room)
    unwanted = [await set_state(alice, room, "m.room.topic", {"topic": "the password is hunter2"}),
                await set_state(troll, room, MEMBER, {"membership": "join", "displayname": "an insult"}, troll.id)]
    states, since, pos = {"/sync": {}, "sliding sync": {}}, None, None

    async def catch_up():
        nonlocal since, pos
        plain, sliding = await sync(bob, since), await slide(bob, WISH, pos)
        since, pos = plain["next_batch"], sliding["pos"]
        plain, sliding = plain["rooms"]["join"][room], sliding["rooms"][room]
        add(states["/sync"], plain.get("state", {}).get("events", []) + plain["timeline"]["events"])
        add(states["sliding sync"], sliding.get("required_state", []) + sliding["timeline"])

    await catch_up()
    for number, event in enumerate(unwanted):
        await alice.must("PUT", in_room(room, f"redact/{escape(event)}/{number}"), {})
    for number in range(3 if CONTROL else 12):
        await alice.say(room, f"message {number}")
    await catch_up()
    true = await bob.state(room)
    wrong = [f"{kind} has {state[slot]['content']}" for kind, state in states.items() for slot in true if state[slot]["content"] != true[slot]["content"]]
    expect(not wrong, "the server has redacted them, and a client of " + ", and one of ".join(wrong))


run(story)
