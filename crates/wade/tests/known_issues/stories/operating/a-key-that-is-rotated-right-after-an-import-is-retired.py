"""After `wade rotate-key` the old key is published as retired, so all that it signed verifies.

While the server is down for the move from Synapse, its operator also rotates the key. Then a user of a new server
joins a room from Synapse's time. CONTROL=1 starts Wade once between the import and the rotation.
"""

from _moving import CONTROL, Community, account, imported, must
from case import expect, run
from events import escape
from world import succeeded, until


async def story(world):
    synapse = await Community(world).synapse()
    ada = await account(synapse, "ada")
    room = await ada.create_room("public_chat")
    said = await ada.say(room, "from Synapse's time")
    home = await imported(world, synapse)
    if CONTROL:
        await home.start()
        await home.stop()
    must(home, "rotate-key")
    await home.start()

    retired = list(succeeded(await home.federation("GET", "/_matrix/key/v2/server"), "the keys").get("old_verify_keys", {}))
    zed = await (await world.server("wade.away.test")).user("zed")
    joined = await zed.try_join(room, home.name, seconds=40)

    async def reads():
        page = await zed.call("GET", f"/rooms/{escape(room)}/messages?dir=b&limit=50")
        return any(event["event_id"] == said for event in page.body.get("chunk", []))

    has_read = bool(await until(reads, 20, 1))
    expect(retired == ["ed25519:first"] and has_read,
           f"the retired keys are {retired}; a newcomer's join gets {joined.status}; they can read Ada's message: {has_read}")


run(story)
