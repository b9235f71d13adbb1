"""A restore does not repeat delayed state that was redacted.

CONTROL=1 redacts nothing.
"""

from _net import CONTROL, at, backup, restore
from case import expect, run
from events import escape
from world import need, succeeded, until

DELAYED = "/unstable/org.matrix.msc4140/delayed_events"


async def story(world):
    home, away = await world.server(), await world.server("wade.away.test")
    ada, bob = await home.user("ada"), await away.user("bob")
    room = await ada.create_room("public_chat")
    succeeded(await bob.try_join(room, home.name), "the join")
    path = at(room, "/state/m.room.topic/")
    delay = (await ada.must("PUT", path + "?org.matrix.msc4140.delay=3600000", {"topic": "secret"}))["delay_id"]
    copy = await backup(home)

    async def topic():
        return (await ada.state(room)).get(("m.room.topic", ""))

    async def send_now():
        return await home.client("POST", f"{DELAYED}/{delay}", {"action": "send"}, ada.token)

    succeeded(await send_now(), "the delayed topic")
    sent = await until(topic, 15)
    need(sent, "the topic was not sent")
    if not CONTROL:
        await ada.must("PUT", at(room, f"/redact/{escape(sent['event_id'])}/1"), {})
    newer = (await ada.must("PUT", path, {"topic": "newer"}))["event_id"]
    need(await until(lambda: bob.sees(room, newer), 15), "the newer topic did not arrive")
    await restore(home, copy)
    need(await until(lambda: ada.sees(room, newer), 15), "the room did not catch up")
    answer = await send_now()
    content = (await topic())["content"]
    expect(content.get("topic") == "newer", f"the redacted topic was sent again: {content}")
    expect("sent and redacted" in str(answer.body), f"the send gave {answer.body}")


run(story)
