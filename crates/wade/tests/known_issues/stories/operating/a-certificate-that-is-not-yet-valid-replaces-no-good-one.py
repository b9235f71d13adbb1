"""The operator puts in place the next certificate, which is valid from tomorrow. Peers must still be able to connect.
In the control it is valid from yesterday.
"""

import asyncio
import datetime
import signal

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from _chat import CONTROL
from case import expect, run

PEM = serialization.Encoding.PEM


async def story(world):
    authority, today = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.timezone.utc)

    def issue(file, first_day):
        old = x509.load_pem_x509_certificate((world.folder / file).read_bytes())
        builder = x509.CertificateBuilder(old.issuer, old.subject, authority.public_key() if file == "ca.pem" else old.public_key(),
                                          x509.random_serial_number(), today + datetime.timedelta(first_day), today + datetime.timedelta(90))
        builder = builder.add_extension(old.extensions[0].value, old.extensions[0].critical)
        (world.folder / file).write_bytes(builder.sign(authority, hashes.SHA256()).public_bytes(PEM))

    issue("ca.pem", -1)
    issue("leaf.pem", -1)
    home, away = await world.server(), await world.server("wade.away.test")
    room = await (await home.user("alice")).create_room("public_chat")
    issue("leaf.pem", -1 if CONTROL else 1)
    home.process.send_signal(signal.SIGHUP)
    await asyncio.sleep(1)
    joined = await (await away.user("bob")).try_join(room, home.name)
    expect(joined.status == 200, f"a peer's join gets {joined.status}")


run(story)
