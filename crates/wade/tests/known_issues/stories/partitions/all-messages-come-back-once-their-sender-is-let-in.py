"""In a partition Alice closes the room, while Ben joins on the other side and sends 3,000 messages. His join loses, and Alice
lets him in again. Nobody removed him, so she must be shown all that he said. The control sends 2,000."""

from _many import CONTROL, Cluster, chatter, history, join, more_domains, put_state
from case import expect, run
from world import need, until

more_domains(2)


async def story(world):
    cluster = Cluster(world)
    home, away = await cluster.start(2)
    alice, bob, ben = await home.user("alice"), await away.user("bob"), await away.user("ben")
    room = await alice.create_room("public_chat")
    await join(bob, room, home)
    await bob.state(room)

    cluster.cut([home], [away])
    await put_state(alice, room, "m.room.join_rules", "", {"join_rule": "invite"})
    await join(ben, room)
    said = []
    await chatter([ben], room, 2000 if CONTROL else 3000, said)
    last = await bob.say(room, "that was all")
    cluster.heal()
    need(await until(lambda: alice.sees(room, last), 90), "the partition never healed")

    async def is_out():
        return room not in await ben.rooms()

    async def is_back():
        return (await ben.try_join(room)).status == 200

    async def missing():
        return set(said) - {event["event_id"] for event in (await history(alice, room))[0]}

    async def has_all():
        return not await missing()

    need(await until(is_out, 30), "Ben's join did not lose")
    await alice.invite(room, ben.id)
    need(await until(is_back, 30), "Ben could not join again")
    back = await ben.say(room, "I am back")
    need(await until(lambda: alice.sees(room, back), 30), "Ben was not heard")
    expect(await until(has_all, 45, 2), f"Alice is never shown {len(await missing())} of Ben's {len(said)} messages")


run(story)
