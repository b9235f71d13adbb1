"""Strangers share one small budget of CPU (ruling 11).

A stranger's receipts, all of which are void, should cost about as much as the same text in an EDU of an unknown type.
"""

from _plain import send_edu
from case import expect, run
from events import invented_ids
from world import politely, succeeded


async def story(world):
    home, stranger = await world.server(), world.peer("stranger.evil.test")
    room = await (await home.user("alice")).create_room("public_chat")
    await stranger.introduce(home)
    receipt = {"event_ids": invented_ids(1), "data": {"ts": 1}}
    content = {room: {"m.read": {f"@reader{number}:{stranger.name}": receipt for number in range(20_000)}}}

    async def cost(kind):
        before = home.cpu()
        succeeded(await politely(lambda: send_edu(stranger, home, kind, content, 240)), "the EDU")
        return home.cpu() - before

    reading, receipts = await cost("org.example.unknown"), await cost("m.receipt")
    print(f"{reading:.2f} s and {receipts:.2f} s of CPU")
    expect(receipts < 3 * reading + 0.03, "a stranger's receipts cost far more than reading them")

    await stranger.join(home, room)
    reading, receipts = await cost("org.example.unknown"), await cost("m.receipt")
    print(f"{reading:.2f} s and {receipts:.2f} s of CPU as a member")
    expect(receipts < 10 * reading + 0.3, "a member's void receipts cost far more than reading them")


run(story)
