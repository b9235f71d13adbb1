"""An event has the type that its client gave it. The other side of a call may know only the unstable one."""

from case import expect, run
from events import escape

KIND = "org.matrix.call.sdp_stream_metadata_changed"


async def story(world):
    alice = await (await world.server()).user("alice")
    room = f"/rooms/{escape(await alice.create_room('public_chat'))}"
    sent = (await alice.must("PUT", f"{room}/send/{KIND}/1", {"call_id": "1"}))["event_id"]
    event = await alice.must("GET", f"{room}/event/{escape(sent)}")
    expect(event["type"] == KIND, "the event was sent with another type")


run(story)
