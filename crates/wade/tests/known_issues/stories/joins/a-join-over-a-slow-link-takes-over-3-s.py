"""A join returns within 3 s (`join`). Here the joiner's link has a round trip of 400 ms, to its resident and to its name server.
The user names the room by its alias.

A busy machine can only add to the time, which the round trips take by themselves.
"""

import asyncio
import contextlib
import time

from case import expect, run
from world import DNS_PORT, PEER_PORT, NameServer, Server, succeeded

ROUND_TRIP = 0.4


class FarNameServer(NameServer):
    def datagram_received(self, query, asker):
        asyncio.get_running_loop().call_later(ROUND_TRIP, super().datagram_received, query, asker)


async def carry(reader, writer):
    while data := await reader.read(1 << 16):
        asyncio.get_running_loop().call_later(ROUND_TRIP / 2, writer.write, data)


async def behind_the_link(world, host, name_server):
    server = Server(world, host)
    settings = server.config.read_text().replace(f'{server.address}:{PEER_PORT}', f'{server.address}:{PEER_PORT + 1}')
    server.config.write_text(settings.replace(f":{DNS_PORT}", f":{name_server}"))

    async def relay(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            await asyncio.sleep(ROUND_TRIP)  # TCP's handshake
            far_reader, far_writer = await asyncio.open_connection(server.address, PEER_PORT + 1)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await asyncio.start_server(relay, server.address, PEER_PORT)
    world.servers.append(server)
    await server.start()
    return server


async def story(world):
    await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: FarNameServer(world), local_addr=(world.address("good.test"), DNS_PORT + 1))
    home, hub = await behind_the_link(world, "wade.home.test", DNS_PORT + 1), await behind_the_link(world, "wade.away.test", DNS_PORT)
    alice, bob = await home.user("alice"), await hub.user("bob")
    await bob.create_room("public_chat", room_alias_name="club")

    began = time.monotonic()
    succeeded(await alice.try_join(f"#club:{hub.name}", seconds=120), "the join")

    print(f"{time.monotonic() - began:.2f} s")
    expect(time.monotonic() - began < 3, "the join over the slow link took over 3 s")


run(story)
