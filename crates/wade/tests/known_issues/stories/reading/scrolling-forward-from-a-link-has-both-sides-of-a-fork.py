"""Alice and Bob both talked during a partition, long ago. Carol joins, follows a link to a message
from before it, and reads on to the present. She must be given all that Bob said too.
CONTROL=1: there was no partition."""

from _mesh import CONTROL, Mesh, join, read_on, scroll, texts
from case import expect, run
from world import need, until


async def story(world):
    mesh = Mesh(world)
    home, away, third = [await mesh.wade(domain) for domain in ("home", "away", "w2")]
    alice, bob, carol = await home.user("alice"), await away.user("bob"), await third.user("carol")
    room = await alice.create_room("public_chat")
    await join(bob, room, home)

    async def tell(sender, reader, text):
        said = await sender.say(room, text)
        need(await until(lambda: reader.sees(room, said), 60), f"{reader.id} did not get {text!r}")
        return said

    link = await tell(alice, bob, "the linked message")
    if not CONTROL:
        mesh.cut(home, away)
    for n in range(3000):
        await alice.say(room, f"Alice {n}")
        if n % 50 == 0:
            await bob.say(room, f"Bob {n}")
    mesh.heal()
    await tell(bob, alice, "back again")
    await tell(alice, bob, "welcome back")

    await join(carol, room, home)
    got = set(texts(await read_on(carol, room, link)))
    everything = texts((await scroll(alice, room, limit=100))[0])[::-1]
    skipped = [text for text in everything if text not in got]
    need(everything[-1] in got, "the scroll did not reach the present")
    expect(not skipped, f"the scroll reached the present without {len(skipped)} messages, such as {skipped[:3]}")


run(story)
