"""`wade import-synapse` is killed just after it has made `wade.sqlite`. Neither `rotate-key` nor `serve` may take that for a new server.

CONTROL=1 kills it a little later, once it has written Synapse's key.
"""

import shutil

from _moving import CONTROL, NO_RATE_LIMITS, Community, account, probe, wade
from case import expect, run
from world import Server, need, until


async def story(world):
    synapse = await Community(world).synapse()
    ada = await account(synapse, "ada")
    await ada.say(await ada.create_room("private_chat"), "hello")
    await synapse.stop()
    home = Server(world, synapse.name.partition(":")[0], top=NO_RATE_LIMITS)
    home.data, home.log = world.folder / "imported.data", world.folder / "imported.log"
    home.config.write_text(home.config.read_text().replace(str(synapse.data), str(home.data)))
    world.servers.append(home)

    def is_killed_in_time():
        shutil.rmtree(home.data, ignore_errors=True)
        importing = home.command("import-synapse", synapse.data / "synapse.yaml")
        while importing.poll() is None and not (home.data / ("signing.key" if CONTROL else "wade.sqlite-wal")).exists():
            pass
        importing.kill()
        return importing.wait() == -9 and (home.data / "signing.key").exists() == CONTROL

    need(await until(is_killed_in_time, 60), "the import was not interrupted")
    status, said = wade(home, "rotate-key")
    expect(status != 0 and "wade import-synapse" in said, f"rotate-key says: {said[-70:]}")

    async def settled():
        return home.process.poll() is not None or await probe(home, "ready")

    home.process = home.command("serve")
    need(await until(settled, 20), "the start hangs")
    has_started, me = home.process.poll() is None, await ada.call("GET", "/account/whoami")
    await home.stop()
    status, said = wade(home, "import-synapse", synapse.data / "synapse.yaml")
    expect(not has_started and status == 0, f"Wade started on the unfinished import, Ada got {me.status} {me.body}, and the next import says: {said[-70:]}")


run(story)
