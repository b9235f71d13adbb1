"""Bridges on older mautrix-go, such as mautrix-discord 0.7, ask for their count of one-time keys by an upload
whose `one_time_keys` is null. Synapse answers that. Refused, the bridge shares no new keys. The control leaves the field out.
"""

from _reports import CONTROL, account, new_device, subject
from case import expect, run


async def story(world):
    bot = await new_device(await account(await subject(world), "bot"))
    answer = await bot.call("POST", "/keys/upload", {} if CONTROL else {"one_time_keys": None})
    expect("one_time_key_counts" in answer.body, f"the upload gave {answer.status} {answer.body}")


run(story)
