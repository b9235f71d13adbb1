# A sleeping device got a message twice after a restore

**Found by** a tester.

**How it showed.** The message was in the backup, and the device's token had come with it.

**The cause.** A lost token acknowledged nothing, and the ledger notes an acknowledgement only at the next sync.

**The fix.** It acknowledges what both histories surely share, which is known if the copy has the token's run. A restore also undoes the postponing of a long backlog, so a token now always names the first message that it left out. One from an earlier release does not: if it is lost in the middle of a backlog of over 100, the rest of that is skipped.

**The test.** `a_token_that_was_lost_with_a_disk_acknowledges_just_what_came_with_it`.

**The cost.** None that shows.
