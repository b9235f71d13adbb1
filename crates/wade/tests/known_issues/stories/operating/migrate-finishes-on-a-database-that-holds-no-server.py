"""A first start is killed while it makes `wade.sqlite`, and the operator then chooses PostgreSQL. CONTROL=1 lets the start finish."""

import time

from _moving import CONTROL, postgres, wade
from case import expect, run
from world import Server


async def story(world):
    async with postgres(world) as cluster:
        home = Server(world, "wade.home.test", top="#URL")
        world.servers.append(home)
        if CONTROL:
            await home.start()
        else:
            home.process = home.command("serve")
            while home.process.poll() is None and not (home.data / "wade.sqlite").exists():
                time.sleep(0.0005)
        home.kill()
        home.config.write_text(home.config.read_text().replace("#URL", f'storage.url = "{cluster.url}"'))
        runs = [wade(home, "migrate") for _ in range(3)]
        expect(runs[-1][0] == 0, f"the third `wade migrate` says {runs[-1][1].strip()}")


run(story)
