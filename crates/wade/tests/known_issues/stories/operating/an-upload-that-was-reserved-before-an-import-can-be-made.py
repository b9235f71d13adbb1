"""Ada reserves a URI on Synapse and sends the message that names it, as bridges do. She uploads the file after the move.

CONTROL=1 restarts Synapse in place of the move.
"""

from _moving import CONTROL, Community, account, move_to_wade
from case import expect, run
from events import escape
from world import CLIENT_PORT, succeeded


async def story(world):
    synapse = await Community(world).synapse()
    ada = await account(synapse, "ada")
    room = await ada.create_room("private_chat")
    media, headers = f"http://{synapse.address}:{CLIENT_PORT}/_matrix/media", {"Authorization": f"Bearer {ada.token}"}
    uri = succeeded(await world.http("good.test", "POST", f"{media}/v1/create", b"{}", headers), "reserving")["content_uri"]
    await ada.must("PUT", f"/rooms/{escape(room)}/send/m.room.message/1", {"msgtype": "m.image", "body": "cat", "url": uri})
    if CONTROL:
        await synapse.stop()
        await synapse.start()
    else:
        await move_to_wade(world, synapse)
    answer = await world.http("good.test", "PUT", f"{media}/v3/upload/{uri.removeprefix('mxc://')}", b"a cat", headers)
    expect(answer.status == 200, f"the upload gets {answer.status} {answer.body}")


run(story)
