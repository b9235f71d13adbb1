"""After `wade restore` a server signs nothing until it has caught up (ruling 13), so its users' events stay in order (limit 7).

Alice joined the room after the backup, and her message reached only the founder's server. After the restore she joins through a member
that lags. The founder's server is up, and its `make_join` shows her message as a head.
"""

import copy
import shutil

from _plain import PlainRoom, is_full, pushed_to
from case import expect, run
from events import MEMBER, event_id
from world import need, succeeded, until


async def story(world):
    home, hub, member = await world.server(), world.peer("hub.good.test"), world.peer("member.shady.test")
    alice, room = await home.user("alice"), PlainRoom(hub, "club")
    room.add(member, MEMBER, {"membership": "join"}, member.user)
    lagging = copy.copy(room)
    lagging.history, lagging.state, member.events = list(room.history), dict(room.state), dict(hub.events)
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
    second = await say("Two")
    expect(event_id(first) in second["prev_events"], "the message after the restore does not follow the last one")


run(story)
