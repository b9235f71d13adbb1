"""Every failed login leaves a line in the log.
Somebody tries the right password of a locked account, and a password of a deactivated one."""

from _access import CONTROL, PASSWORD, must, register, try_login
from case import expect, run
from world import need


async def story(world):
    home, silent = await world.server(), []
    for name, verb in (("ada", "lock"), ("bob", "deactivate")):
        await register(home, name)
        if not CONTROL:
            await must(home, "users", verb, name)
        seen = len(home.log.read_text())
        answer = await try_login(home, name, "wrong" if CONTROL else PASSWORD)
        need(answer.status in (401, 403), f"the login gave {answer.status}")
        if "login" not in home.log.read_text()[seen:]:
            silent.append(answer.body["errcode"])
    expect(not silent, f"the logins that failed with {silent} left no line")


run(story)
