"""An event is lost only if every copy is destroyed (`saved`, limit 1).

A resident takes a join, and answers with its state. The join then fails here, since one event of that is spoiled.
The resident goes back to an old disk without the topic, and asks for it.
"""

from _plain import PlainRoom, pushed_to
from case import expect, run
from events import escape, event_id
from world import need, refusal, until


async def story(world):
    home, hub = await world.server(), world.peer("hub.good.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(hub, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
    room.state["m.room.encryption", ""]["signatures"] = {}
    topic = room.write(hub, "m.room.topic", {"topic": "The only copy"}, "")

    def answer_and_forget(*call):
        answer = room.send_join(*call)
        del hub.events[event_id(topic)]
        room.route("make_join", lambda *_: refusal(502, "M_UNKNOWN"))
        return answer

    room.route("send_join", answer_and_forget)
    need((await alice.try_join(room.id, hub.name)).status != 200 and room.joins, "the join did not fail after the answer")
    need(any(b"The only copy" in file.read_bytes() for file in home.data.iterdir() if file.is_file()), "no copy was kept")

    async def is_recovered():
        is_served = (await hub.request(home, "GET", f"/v1/event/{escape(event_id(topic))}")).status == 200
        return is_served or any(topic in transaction["pdus"] for transaction in pushed_to(hub))

    expect(await until(is_recovered, 10, 1), "the only copy stays on the server whose join failed")
    answer = await world.peer("other.shady.test").request(home, "GET", f"/v1/event/{escape(event_id(topic))}")
    expect(answer.status == 404, "another server is given it too")


run(story)
