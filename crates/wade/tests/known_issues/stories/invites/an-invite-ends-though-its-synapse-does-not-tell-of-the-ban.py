"""Alice on Synapse invites Bob, our only user in the room, and then bans him. Synapse sends us no ban. CONTROL=1: she kicks him."""

from _chat import CONTROL, sync
from _real import Community
from case import expect, run
from events import escape
from world import need, until


async def story(world):
    community = Community(world)
    theirs, ours = await community.synapse(), await community.wade()
    alice, bob = await theirs.user("alice"), await ours.user("bob")
    room = await alice.create_room("private_chat", invite=[bob.id])

    async def is_gone():
        return room not in (await sync(bob)).get("rooms", {}).get("invite", {})

    need(not await is_gone(), "the invite did not come")
    await alice.must("POST", f"/rooms/{escape(room)}/{'kick' if CONTROL else 'ban'}", {"user_id": bob.id})
    expect(await until(is_gone, 180, 2), "the invite is still shown three minutes after the ban")


run(story)
