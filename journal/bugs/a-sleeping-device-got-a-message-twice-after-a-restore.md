# A sleeping device got a message twice after a restore

**Found by** a tester.

**How it showed.** The message was in the backup, and the device's token had come with it.

**The cause.** A lost token acknowledges nothing, and the ledger notes an acknowledgement only at the next sync.

**What failed.** We let a lost token acknowledge what both histories share, and had it name the first message that it left out. A tester then lost 50 of 150 messages in two ways: with a token of 74815e76, which names none, and with two syncs at once, one of which finds the rest postponed already.

**The fix.** A token names the last message that came with it, so one that names none acknowledges nothing. A lost token acknowledges the messages up to that number which are from before the two histories parted.
Numbers are given again after a restore, so that point must be exact. It follows from the runs that the database or the ledger knows, and never from the estimate by which rooms are synced again. If it is unknown, the messages come twice.

**A loss beside it.** A tester then lost 50 of 150 messages, on earlier builds too. Nothing had been committed between the backup and the sync, so the token was not lost, but the postponement of the rest was. Its position then acknowledged all. The last message now bounds every token that names one.

**The tests.** Those in `encryption/lost_syncs.rs`.

**The cost.** A few bytes in each token that comes with messages. A sync with such a lost token reads the ledger's small file of runs.
