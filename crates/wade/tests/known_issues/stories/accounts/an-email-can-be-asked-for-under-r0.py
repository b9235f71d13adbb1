"""Users add addresses and reset a password, from existing clients.
A client that uses the prefix r0, as it may for every other step of those flows, asks for the link."""

from _access import CONTROL
from case import expect, run


async def story(world):
    home = await world.server(top=f"""client.public_url = "http://{world.address('home.test')}:29008"
        email.smtp_url = "smtps://{world.address('good.test')}:29025"
        email.from = "Wade <wade@home.test>" """)
    prefix, wish = "/v3" if CONTROL else "/r0", {"client_secret": "secret", "email": "ada@good.test", "send_attempt": 1}
    paths = ("/account/password/email/requestToken", "/account/3pid/email/requestToken", "/account/password", "/account/3pid/add")
    unknown = [path for path in paths if (await home.client("POST", prefix + path, wish)).body.get("errcode") == "M_UNRECOGNIZED"]
    expect(not unknown, f"under {prefix}, M_UNRECOGNIZED for {unknown}")


run(story)
