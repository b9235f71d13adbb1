"""Two domains can be the same once case-folded, and belong to different people. Whichever of them a reset
is asked for, here under the prefix r0, its link goes to the one that the user has confirmed.
"""

import re

from _mail import Mailbox
from _reports import account
from case import expect, run
from world import need, succeeded, until


async def story(world):
    mailbox = await Mailbox(["8BITMIME"]).open()
    home = await mailbox.server(world)
    alice = await account(home, "alice")
    await mailbox.add(alice, "alice@straße.example")
    listed = [it["address"] for it in (await alice.must("GET", "/account/3pid"))["threepids"]]
    expect(listed == ["alice@strasse.example"], f"her addresses are {listed}")

    secret = {"client_secret": "other"}
    wish = {**secret, "email": "alice@strasse.example", "send_attempt": 1}
    asked = succeeded(await home.client("POST", "/r0/account/password/email/requestToken", wish), "asking")
    need(await until(lambda: len(mailbox.letters) == 2, 30), "no reset came")
    letter = mailbox.letters[-1]
    expect(letter["To"] == "alice@xn--strae-oqa.example", f"the reset went to {letter['To']}")
    succeeded(await world.http(alice.source, "POST", re.search(r"http://\S+", letter.get_content())[0], b""), "following the link")
    reset = {"new_password": "a new and long password", "auth": {"type": "m.login.email.identity", "threepid_creds": {**secret, **asked}}}
    answer = await home.client("POST", "/r0/account/password", reset)
    expect(answer.status == 200, f"the reset gave {answer.status}")


run(story)
