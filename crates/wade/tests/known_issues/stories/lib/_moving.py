"""A second process of one server, and a move from Synapse."""

import copy
import os

from _operating import NO_RATE_LIMITS, must, postgres, upload, wade  # noqa: F401
from _real import Community, account, history  # noqa: F401
from world import CLIENT_PORT, Server, need, until

CONTROL = bool(os.environ.get("CONTROL"))


def second_process(server, domain="w2.test"):
    """The same server on another address, with a data folder of its own. It is not started."""
    other = copy.copy(server)
    other.address, other.process = server.world.address(domain), None
    other.data, other.config, other.log = (server.world.folder / f"{domain}.{end}" for end in ("data", "toml", "log"))
    text = server.config.read_text().replace(f'data_dir = "{server.data}"', f'data_dir = "{other.data}"')
    other.config.write_text(text.replace(f'"{server.address}:', f'"{other.address}:'))
    server.world.servers.append(other)
    return other


async def probe(server, what):
    return (await server.world.http("good.test", "GET", f"http://{server.address}:{CLIENT_PORT}/_wade/{what}")).status == 200


async def stand_by(server):
    server.process = server.command("serve")
    need(await until(lambda: probe(server, "health"), 30), f"the standby did not start: {server.last_words()}")


async def takes_over(server):
    need(await until(lambda: probe(server, "ready"), 30, 0.05), f"the standby did not take over: {server.last_words()}")


async def imported(world, synapse):
    """Stops Synapse and imports it. Wade has its address, so that its users' clients go on, and is not started."""
    await synapse.stop()
    home = Server(world, synapse.name.partition(":")[0], top=NO_RATE_LIMITS)
    home.data, home.log = world.folder / "imported.data", world.folder / "imported.log"
    home.config.write_text(home.config.read_text().replace(str(synapse.data), str(home.data)))
    world.servers.append(home)
    home.report = must(home, "import-synapse", synapse.data / "synapse.yaml")
    return home


async def move_to_wade(world, synapse):
    home = await imported(world, synapse)
    await home.start()
    return home
