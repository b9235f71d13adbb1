"""A redaction that first comes without its target reaches clients and bridges once it is whole.
History is for those who were joined. While the link from Alice's server to Carol's is down, Alice redacts a message that Carol has read,
and Bob joins and speaks. Carol's server fetches the redaction from Bob's, which has it stripped."""

from _access import Bridge
from _mesh import CONTROL, VISIBILITY, Mesh, join, scroll, setting, sync
from _net import at
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    mesh, bridge = Mesh(world), await Bridge(world).start()
    home, away, third = await mesh.wade("home"), await mesh.wade("away"), await mesh.wade("w2", top=bridge.setting)
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("public_chat", room_version="10", initial_state=[setting(VISIBILITY, history_visibility="joined")])
    await join(carol, room, home)
    await join(bridge.bot(third), room)
    secret = await alice.say(room, "Secret")
    need(await until(lambda: carol.sees(room, secret), 60), "Carol never read it")
    reply = await carol.say(room, "Oh")
    need(await until(lambda: alice.sees(room, reply), 60), "Alice never read the reply")
    since = (await sync(carol))["next_batch"]

    def is_bridged(wanted):
        return any(event["event_id"] == wanted for event in bridge.events)

    if not CONTROL:
        mesh.cut(home, third)
    redaction = (await alice.must("PUT", at(room, f"/redact/{escape(secret)}/1"), {}))["event_id"]
    await join(bob, room, home)
    await scroll(bob, room)
    hello = await bob.say(room, "Hello")
    need(await until(lambda: is_bridged(hello), 60), "Bob's message never came")
    if not CONTROL:
        since = (await sync(carol, since))["next_batch"]
    mesh.heal()

    async def is_applied():
        return not (await carol.must("GET", at(room, f"/event/{escape(secret)}")))["content"]

    async def is_told():
        timelines = [entry["timeline"] for entry in (await sync(carol, since))["rooms"]["join"].values()]
        return any(it["limited"] or redaction in [event["event_id"] for event in it["events"]] for it in timelines)

    need(await until(is_applied, 120), "Carol's server did not apply the redaction")
    expect(await until(is_told, 60), "Carol's server has applied the redaction, but her sync had neither that nor a gap")
    expect(await until(lambda: is_bridged(redaction), 60), "the bridge was not given the redaction")


run(story)
