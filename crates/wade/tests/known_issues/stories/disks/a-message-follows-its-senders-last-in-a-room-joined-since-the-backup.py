"""After `wade restore` a server signs nothing until it has caught up (ruling 13), so its users' events stay in order (limit 7).

Alice joined the room after the backup, and her message reached only the founder's server. After the restore she joins through a member
that lags. The founder's server is up, and its `make_join` shows her message as a head.
"""

from _restored import a_return_after_a_restore
from case import expect, run
from events import event_id


async def story(world):
    first, say = await a_return_after_a_restore(world)
    second = await say("Two")
    expect(event_id(first) in second["prev_events"], "the message after the restore does not follow the last one")


run(story)
