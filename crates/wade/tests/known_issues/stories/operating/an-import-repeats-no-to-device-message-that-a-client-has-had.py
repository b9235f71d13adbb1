"""After `wade import-synapse` a sync token keeps its meaning, so a client sees nothing twice.

Ada's phone syncs once, gets three to-device messages, and sleeps. After the move it syncs with the token that came with them.
CONTROL=1 restarts Synapse in place of the move.
"""

from _moving import CONTROL, Community, account, move_to_wade
from case import expect, run
from world import need


def numbers(sync):
    return [event["content"]["n"] for event in sync.get("to_device", {}).get("events", [])]


async def story(world):
    synapse = await Community(world).synapse()
    ada, ben = await account(synapse, "ada"), await account(synapse, "ben")

    async def send(n):
        await ben.must("PUT", f"/sendToDevice/org.example.command/{n}", {"messages": {ada.id: {"*": {"n": n}}}})

    for n in (1, 2, 3):
        await send(n)
    first = await ada.must("GET", "/sync")
    need(numbers(first) == [1, 2, 3], "Synapse did not deliver them")
    await send(4)
    if CONTROL:
        await synapse.stop()
        await synapse.start()
    else:
        await move_to_wade(world, synapse)
    got = numbers(await ada.must("GET", f"/sync?since={first['next_batch']}"))
    expect(got == [4], f"Ada had had the messages 1 to 3, and her next sync gives {got}")


run(story)
