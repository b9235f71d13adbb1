"""A user can block all invites, and our own users may send 100 in ten minutes.
Eve has used up her rate. She then puts invites into the `initial_state` of new rooms, one of them for Bob, who blocks invites."""

from _access import CONTROL, must
from case import expect, run
from events import MEMBER, escape
from world import need


async def story(world):
    home = await world.server()
    eve, ada, bob = [await home.user(name) for name in ("eve", "ada", "bob")]
    await bob.must("PUT", f"/user/{escape(bob.id)}/account_data/m.invite_permission_config", {"default_action": "block"})
    await eve.create_room("private_chat", invite=[f"@other{n}:{home.name}" for n in range(110)])
    need((await eve.call("POST", "/createRoom", {"invite": [ada.id]})).status == 429, "her rate is not used up")
    for user in [bob, *[ada] * 20]:
        invite = {"type": MEMBER, "state_key": user.id, "content": {"membership": "invite"}}
        await eve.call("POST", "/createRoom", {"invite": [user.id]} if CONTROL else {"initial_state": [invite]})
    shown = len((await ada.must("GET", "/sync")).get("rooms", {}).get("invite", {}))
    is_invited = bob.id in await must(home, "invites", "list")
    expect(not shown and not is_invited, f"over her rate she got {shown} invites into Ada's sync, and Bob is invited: {is_invited}")


run(story)
