"""A bridge's bot leaves another server's room. It is invited, banned, unbanned and invited anew, and joins. After the new
invite the bridge is sent the old invite and the old ban again, in a new transaction. In the control there is no first invite."""

from _access import Bridge
from _chat import CONTROL
from _mesh import Mesh, act, join, learns
from case import expect, run
from world import need, until


async def story(world):
    mesh, bridge = Mesh(world), await Bridge(world).start()
    home, away = await mesh.wade("home", top=bridge.setting), await mesh.wade("away")
    bot, bob = bridge.bot(home), await away.user("bob")
    room = await bob.create_room("public_chat")
    await join(bot, room, away)
    await act(bot, room, "leave")
    await learns(bob, room, bot, "leave")
    for verb in ["invite", "ban", "unban", "invite"][CONTROL:]:
        await act(bob, room, verb, bot)
        made = (await bob.state(room))["m.room.member", bot.id]["event_id"]
        if verb == "invite" or verb == "ban" and not CONTROL:
            need(await until(lambda: any(it["event_id"] == made for it in bridge.events), 60), f"the {verb} did not come")
    await join(bot, room, away)
    last = await bob.say(room, "welcome back")
    need(await until(lambda: any(it["event_id"] == last for it in bridge.events), 20), "the bridge heard nothing")
    got = [it["content"]["membership"] for it in bridge.events if it.get("state_key") == bot.id]
    expect(got.count("ban") <= 1, f"there was one ban, and the bridge was sent {got}")


run(story)
