"""`wade users redact` redacts everything that the user has sent.
After spamming, a member sends another join that does not cite the earlier one, which a public room allows."""

from _access import CONTROL, NO_RATE_LIMITS, bodies, history, must, wade
from case import expect, run
from events import MEMBER, event_id
from world import need, succeeded, until


async def story(world):
    home, evil = await world.server(top=NO_RATE_LIMITS), world.peer("spam.evil.test")
    admin = await home.user("admin")
    await must(home, "users", "promote", "admin")
    room = await admin.create_room("public_chat", room_version="11")
    member = await evil.join(home, room)
    spam = [member.message(f"spam {n}") for n in range(10)]
    cited = [*member.basis, member.join_rules, *([event_id(member.join)] if CONTROL else [])]
    again = evil.keep(evil.event(room, MEMBER, {"membership": "join"}, [member.last], cited, evil.user, member.depth + 1))
    succeeded(await evil.push(home, [*spam, again]), "the push")
    need(await until(lambda: admin.sees(room, event_id(again)), 10), "the second join was not taken")

    status, said = await wade(home, "users", "redact", evil.user)
    left = bodies(await history(admin, room))
    expect(status != 0 or not left, f"the command succeeded with {said!r}, and {len(left)} of 10 messages are still shown")


run(story)
