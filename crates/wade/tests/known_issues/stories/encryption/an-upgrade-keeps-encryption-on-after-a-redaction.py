"""A moderator redacts the event that turned a room's encryption on, and clients go on encrypting. Alice then
upgrades the room. The new one has no such event, so her matrix-js-sdk sends plain text there without a word.
"""

from _chat import CONTROL, LIKE_WADE, SYNAPSE, redact, room_of
from _real import ENCRYPTED, Community, account
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    community = Community(world)
    server = await (community.synapse(**LIKE_WADE) if SYNAPSE else community.wade())
    alice, moderator = await account(server, "alice"), await account(server, "moderator")
    room = await room_of(alice, moderator, preset="private_chat", initial_state=ENCRYPTED, room_version="11",
                         power_level_content_override={"users": {alice.id: 100, moderator.id: 50}})
    app = await community.app(alice)
    await app.say(room, "hello")
    if not CONTROL:
        redaction = await redact(moderator, room, (await alice.state(room))["m.room.encryption", ""]["event_id"])

        async def has_come():
            return redaction in [it["id"] for it in await app.events(room)]

        need(await until(has_come, 10), "her client did not get the redaction")
    await app.say(room, "still secret")
    need((await alice.timeline(room))[0]["type"] == "m.room.encrypted", "the old room is no longer encrypted")
    new = (await alice.must("POST", f"/rooms/{escape(room)}/upgrade", {"new_version": "11"}))["replacement_room"]
    need(await until(lambda: app.membership(new), 10), "her client did not get the new room")
    await app.run(f"await client.sendTextMessage('{new}', 'the door code is 4711').catch(() => null)")
    plain = [it["content"]["body"] for it in await alice.timeline(new) if it["type"] == "m.room.message"]
    expect(not plain, f"the server can read {plain} in the successor of an encrypted room")


run(story)
