"""A user speaks in a room that the backup lacks, and after the restore joins it again through a member that lags."""

import copy
import shutil

from _plain import PlainRoom, is_full, pushed_to
from events import MEMBER, event_id
from world import need, succeeded, until


async def a_return_after_a_restore(world, said_beside=0):
    """Gives her lost message, and a way to say the next. The member has `said_beside` messages, which make her second join deeper."""
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    lagging = copy.copy(room)
    lagging.history, lagging.state, member.events = list(room.history), dict(room.state), dict(hub.events)
    for _ in range(said_beside):
        member.keep(lagging.say(member, "Beside"))
    for verb, route in (("make_join", lagging.make_join), ("send_join", lagging.send_join), ("state_ids", lagging.state_ids), ("state", lagging.full_state)):
        member.routes[f"/{verb}/{room.id}"] = route
    need(home.command("backup", world.folder / "backup").wait() == 0, "the backup failed")

    async def say(text):
        said = await alice.say(room.id, text)
        found = await until(lambda: [it for body in pushed_to(hub) for it in body["pdus"] if event_id(it) == said], 60)
        need(found, f"{text} was not pushed")
        return found[0]

    succeeded(await alice.try_join(room.id, hub.name), "the first join")
    first = await say("One")
    room.history.append(hub.keep(first))
    home.kill()
    shutil.rmtree(home.data)
    need(home.command("restore", world.folder / "backup").wait() == 0, "the restore failed")
    await home.start()

    succeeded(await alice.try_join(room.id, member.name), "the second join")
    need(await until(lambda: is_full(alice, room.id), 60), "the state did not become full")
    return first, say
