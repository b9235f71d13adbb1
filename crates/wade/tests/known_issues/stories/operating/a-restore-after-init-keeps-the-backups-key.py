"""On a new machine the operator runs `wade init`, and then `wade restore`. That backup must still serve a second time.
CONTROL=1 leaves `wade init` out."""

import shutil
import subprocess

from _moving import CONTROL, NO_RATE_LIMITS, must
from case import expect, run
from world import need, succeeded, until


async def story(world):
    home = await world.server(top=f"{NO_RATE_LIMITS}rooms.partial_state_wait_s = 25")
    away = await world.server("wade.away.test")
    alice, bob = await home.user("alice"), await away.user("bob")
    room = await bob.create_room("public_chat")
    succeeded(await alice.try_join(room, away.name), "the join")
    await alice.state(room)
    backup, machine = world.folder / "monday", world.folder / "new-machine"
    must(home, "backup", backup)
    await home.stop()

    machine.mkdir()
    if not CONTROL:
        subprocess.run([world.binary, "init", home.name, "--behind-proxy"], cwd=machine, check=True, capture_output=True)
    home.config.write_text(home.config.read_text().replace(str(home.data), str(machine / "data")))
    must(home, "restore", backup, "--keep-sessions")
    await home.start()
    said = await alice.say(room, "on the new machine")
    need(await until(lambda: bob.sees(room, said), 90), "Bob did not get it")
    await home.stop()

    shutil.rmtree(machine / "data")
    must(home, "restore", backup)
    await home.start()
    back = bool(await until(lambda: alice.sees(room, said), 60, 1))
    sent = await alice.call(*alice.message(room, "again"))
    expect(back and sent.status == 200, f"Alice's message is back: {back}; a send gets {sent.status} {sent.body.get('errcode', '')}")


run(story)
