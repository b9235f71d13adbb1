"""An address is case-folded (Appendices, "3PID Types"), a domain with an umlaut needs no SMTPUTF8, since it has an ASCII form,
and a reset that the relay puts off once with 451 is still mailed (RFC 5321). The control has plain addresses and no 451.
"""

from _mail import Mailbox
from _reports import CONTROL, PASSWORD, account
from case import expect, run
from world import until


async def story(world):
    mailbox, faults = await Mailbox().open(), []
    home = await mailbox.server(world)
    alice = await account(home, "alice")
    await mailbox.add(alice, "alice@example.org")
    await mailbox.add(alice, "STRAUSS@Example.org" if CONTROL else "Strauß@Example.org")
    identifier = {"type": "m.id.thirdparty", "medium": "email", "address": "strauss@example.org"}
    if (await home.client("POST", "/v3/login", {"type": "m.login.password", "identifier": identifier, "password": PASSWORD})).status != 200:
        faults.append("the case-folded address does not log in")

    def ask(purpose, address):
        return home.client("POST", f"/v3/account/{purpose}/email/requestToken", {"client_secret": "other", "email": address, "send_attempt": 1})

    mailbox.extensions = ["8BITMIME"]
    if (await ask("3pid", "alice@buecher.example" if CONTROL else "alice@bücher.example")).status != 200:
        faults.append("a domain with an umlaut gets no mail")
    count, mailbox.deferrals = len(mailbox.letters), 0 if CONTROL else 1
    if (await ask("password", "alice@example.org")).status == 200 and not await until(lambda: len(mailbox.letters) > count, 90):
        faults.append("a reset was answered with 200, and not mailed within 90 s of one 451")
    expect(not faults, "; ".join(faults))


run(story)
