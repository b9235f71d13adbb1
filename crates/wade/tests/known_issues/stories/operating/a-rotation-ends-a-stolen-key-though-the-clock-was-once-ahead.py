"""A server once runs for a moment with its date a year ahead, and signs no event. The date is corrected. Later its key is stolen, and the operator
rotates it. A server that first meets it after that must refuse a new message signed with the old key, as on f47ea2cb. CONTROL=1 leaves the date alone."""

import asyncio
import base64
import glob
import os
from unittest import mock

import nacl.signing

from _operating import must
from case import expect, run
from events import MEMBER, MESSAGE, Key, event_id, make_event, now
from world import need, succeeded, until


async def story(world):
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "faketime is not installed")
    home = await world.server()
    alice = await home.user("alice")
    await home.stop()
    date = "+0" if os.environ.get("CONTROL") else "+1y"
    with mock.patch.dict(os.environ, LD_PRELOAD=library[0], FAKETIME=date, FAKETIME_DONT_FAKE_MONOTONIC="1"):
        await home.start()
    await home.stop()
    await home.start()
    await home.stop()

    _, version, seed = (home.data / "signing.key").read_text().split()
    stolen = Key(home.name, f"ed25519:{version}")
    stolen.secret = nacl.signing.SigningKey(base64.b64decode(seed + "="))
    must(home, "rotate-key")
    await home.start()
    document = succeeded(await home.federation("GET", "/_matrix/key/v2/server"), "the keys")
    days = (document["old_verify_keys"][stolen.id]["expired_ts"] - now()) / 86_400_000

    away = await world.server("wade.away.test")
    bob, thief = await away.user("bob"), world.peer("thief.evil.test")
    room = await bob.create_room("public_chat")
    succeeded(await alice.try_join(room, away.name), "Alice's join")
    member = await thief.join(away, room)
    auth = [*member.basis, (await bob.state(room))[MEMBER, alice.id]["event_id"]]
    await asyncio.sleep(1)
    forged = make_event(stolen, room, alice.id, MESSAGE, {"msgtype": "m.text", "body": "forged"}, [member.last], auth, depth=member.depth + 1)
    await thief.push(away, [thief.keep(forged)])
    is_shown = await until(lambda: bob.sees(room, event_id(forged)), 5)
    expect(not is_shown, f"Bob is shown a new message signed with the retired key, which is published as expiring in {days:.0f} days")


run(story)
