"""Synapse hides messages that are past their expiry date, and the import erases them. Their text is then looked for in Wade's files."""

import contextlib
import sqlite3

from _moving import Community, account, imported
from case import expect, run
from world import need

SECRET, KEPT = "the-door-code-is-4711 ", "nothing-to-hide "


async def story(world):
    synapse = await Community(world).synapse()
    ada = await account(synapse, "ada")
    room = await ada.create_room("private_chat")
    hidden = [await ada.say(room, SECRET * length) for length in (1, 10, 200, 500, 1000, 2000, 2500, 2500)]
    await ada.say(room, KEPT * 3)
    await synapse.stop()
    with contextlib.closing(sqlite3.connect(next(synapse.data.glob("*.db")))) as database, database:
        database.executemany("INSERT INTO event_expiry VALUES (?, 1)", zip(hidden))
    home = await imported(world, synapse)

    def files_with(text):
        return [file.name for file in home.data.glob("wade.sqlite*") if text.encode() in file.read_bytes()]

    need(files_with(KEPT), "text cannot be found in the files")
    expect(not files_with(SECRET), f"the erased text is still in {files_with(SECRET)}")


run(story)
