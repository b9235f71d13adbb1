# A sleeping device gets a message twice after a restore

**Found by** a tester.

**How it showed.** The message was in the backup, and the device's token had come with it.

**The cause.** A lost token acknowledges nothing, and the ledger notes an acknowledgement only at the next sync.

**The fix.** None yet. We let a lost token acknowledge what both histories share, and had it name the first message that it left out. A tester then lost 50 of 150 messages in two ways: with a token of 74815e76, which names none, and with two syncs at once, one of which finds the rest postponed already. A loss is worse than a repeat, so that is undone. A token would have to name the last message that came with it.

**The test.** `a_token_that_was_lost_with_a_disk_acknowledges_just_what_came_with_it` is expected to fail.

**The cost.** None.
