"""What worked before the upgrade goes on: PEM allows any text before a block, and tools put names there in the local code page.

The file is now read as a string, which must be UTF-8. CONTROL=1 has the text in UTF-8.
"""

from _moving import CONTROL, probe
from case import expect, run
from world import until


async def story(world):
    home = await world.server()
    await home.stop()
    file = world.folder / "leaf.pem"
    file.write_bytes("Bag Attributes\n    friendlyName: München\n".encode("utf-8" if CONTROL else "latin-1") + file.read_bytes())
    home.process = home.command("serve")

    async def is_settled():
        return home.process.poll() is not None or await probe(home, "ready")

    await until(is_settled, 60)
    expect(home.process.poll() is None, home.last_words())


run(story)
