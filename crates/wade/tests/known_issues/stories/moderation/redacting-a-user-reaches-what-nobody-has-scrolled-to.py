"""`wade users redact` redacts everything that the user has sent.
Our admin joins a room to help against a spammer, is given the power to redact, and runs the command."""

from _access import CONTROL, NO_RATE_LIMITS, bodies, history, must, wade
from case import expect, run
from events import escape
from world import need, succeeded, until


async def story(world):
    home, away = await world.server(top=NO_RATE_LIMITS), await world.server("wade.away.test", top=NO_RATE_LIMITS)
    admin, owner, eve = await home.user("admin"), await away.user("owner"), await away.user("eve")
    await must(home, "users", "promote", "admin")
    room = await owner.create_room("public_chat", power_level_content_override={"users": {admin.id: 50}})
    succeeded(await eve.try_join(room), "Eve's join")
    for n in range(300):
        await eve.say(room, f"spam {n}")
    succeeded(await admin.try_join(room, away.name), "the admin's join")
    await admin.state(room)
    await admin.timeline(room, 20)
    if CONTROL:
        await history(admin, room)

    status, said = await wade(home, "users", "redact", eve.id)
    last = await admin.say(room, "done")
    need(await until(lambda: owner.sees(room, last), 30), "the redactions did not arrive")
    left = [len([text for text in bodies(await history(user, room)) if "spam" in text]) for user in (admin, owner)]
    expect(status != 0 or left == [0, 0],
           f"the command succeeded with {said!r}, but of 300 messages our admin still reads {left[0]}, and the room's owner {left[1]}")


run(story)
