"""Every admin change leaves a line in the log that says who made it.
An admin sets Ada's password and promotes her in one request, which also has a display name that is too long."""

from _access import CONTROL, admin_api, must, register, try_login
from case import expect, run
from events import escape


async def story(world):
    home = await world.server()
    mallory, ada = await register(home, "mallory"), await register(home, "ada")
    await must(home, "users", "promote", "mallory")
    seen, path = len(home.log.read_text()), f"/v2/users/{escape(ada.id)}"
    change = {"password": "known to mallory", "admin": True, "displayname": "A" * (3 if CONTROL else 5000)}
    answer = await admin_api(home, "PUT", path, change, mallory.token)
    is_admin = (await admin_api(home, "GET", path)).body["admin"]
    lines = home.log.read_text()[seen:]
    has_password = (await try_login(home, "ada", "known to mallory")).status == 200
    expect(mallory.id in lines or not (is_admin or has_password),
           f"the request got {answer.status}, but Ada is an admin ({is_admin}) with the new password ({has_password}), "
           f"and the log gained {len(lines.splitlines())} lines")


run(story)
