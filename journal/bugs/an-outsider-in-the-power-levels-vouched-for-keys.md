# An outsider in the power levels vouched for keys

**How it showed.** A private room's power levels named a moderator who was never in it, and an administrator whose server was dead. An upgrade leaves such levels.
A member invited the administrator, the outsider vouched for a made-up key, and the forged join counted.

**The cause.** We [asked moderators without a member event](a-witnesss-word-on-a-key-died-with-it.md) for keys, whether or not they could enter the room.

**The fix.** They are asked only in a public room, where they could become witnesses by joining.

**The test.** `one_who_could_not_even_join_is_not_asked`.

**The cost.** In any other room, a moderator whose join lies behind a dead server's events cannot give us that server's key.
