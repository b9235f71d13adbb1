"""The log says who made each admin change.
Eve asks to join a room whose ID has line breaks, and between them what looks like the line of an admin's change."""

from _access import CONTROL
from case import expect, run


async def story(world):
    home, away = await world.server(), await world.server("wade.away.test")
    eve = await home.user("eve")
    line = f"2030-01-01T00:00:00.000000Z  INFO wade_admin::admin: @ada:{home.name} has reset the password of @bob:{home.name}"
    await eve.try_join("!nowhere" if CONTROL else f"!nowhere\n{line}\n\x1b[2J", away.name)
    log = home.log.read_text()
    expect(line not in log.splitlines(), f"the log has her text as a whole line of its own, and her terminal escape: {chr(27) in log}")


run(story)
