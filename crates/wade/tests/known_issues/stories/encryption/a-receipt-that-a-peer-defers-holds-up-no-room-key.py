"""Q72, Q75: to-device messages reach every server that needs them.
A peer answers 429 to transactions with a thread's receipt, as Wade does for a room that is over its share of the disk
(`Receipts::receive`), and takes all others. Like Wade, it still delivers the keys in a transaction that it refuses.
Ada reads 120 threads, and then sends a room key. It must come. In the control she reads none.
"""

from _chat import CONTROL, one_server, read, send, text
from case import expect, run
from world import need, refusal, until


async def story(world):
    home, peer = await one_server(world), world.peer("p.good.test")
    peer.routes["/v1/send/"] = lambda _, body: refusal(429, "M_LIMIT_EXCEEDED") if "thread_id" in str(body) else {"pdus": {}}
    ada = await home.user("ada")
    room = await ada.create_room("public_chat", room_version="11")
    await peer.join(home, room)
    for _ in range(0 if CONTROL else 120):
        root = await ada.say(room, "a question")
        await read(ada, room, await send(ada, room, text("an answer", thread=root)), root)
    await ada.must("PUT", "/sendToDevice/m.key/1", {"messages": {peer.user: {"D": {"k": "roomkey"}}}})
    await ada.say(room, "ciphertext")
    need(await until(lambda: "ciphertext" in str(peer.heard), 10), "the message did not come")
    expect(await until(lambda: "roomkey" in str(peer.heard), 10), "10 s after the message, its key has not even been offered")


run(story)
