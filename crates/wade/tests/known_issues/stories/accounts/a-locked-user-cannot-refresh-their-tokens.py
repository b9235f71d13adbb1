"""A locked user can only log out, and their sessions work again once unlocked.
While Ada is locked, whoever has a copy of her refresh token uses it."""

from _access import CONTROL, must, register
from case import expect, run
from world import need


async def story(world):
    home = await world.server()
    ada = await register(home, "ada", refresh_token=True)
    await must(home, "users", "lock", "ada")
    need((await ada.call("GET", "/account/whoami")).body.get("errcode") == "M_USER_LOCKED", "she is not locked")
    answer = await home.client("POST", "/v3/refresh", {"refresh_token": "none" if CONTROL else ada.refresh_token})
    await must(home, "users", "unlock", "ada")
    after = await ada.call("GET", "/account/whoami")
    expect(answer.status != 200 and after.status == 200,
           f"/refresh gave {answer.status} during the lock, and once unlocked her own token gets {after.status}")


run(story)
