# A huge transaction blocked a Synapse's queue for good

**Found by** a model reading the limits on sizes. That an older Synapse repeats such a transaction is inferred, and was not run.

**How it showed.** A hundred EDUs of room keys that came to over 24 MiB got 413 each time.

**The cause.** A signature covers the whole body, so the body was held in memory, on a budget that all strangers share. One of just under 24 MiB was also over half of the members' total, and always got 429.

**The fix.** A body that is declared to be longer goes into a file without a name, and its signature is checked from there (`api/large_transaction.rs`). Its PDUs and EDUs are then taken in parts of 4 MiB,
each charged to the member as a request. The members' total is 50 MiB.

To raise the limit would have let any stranger use that much memory. To answer 200 unread would have lost the keys.

**The tests.** `a_backlog_of_a_hundred_very_large_edus_is_taken_in_one_transaction` and `a_transaction_that_is_too_large_for_memory_is_delivered_once_and_in_order`.

**The cost.** Anybody can have us write such files: 512 MiB in all, or half of what is spare on the disk. The address that has most makes way.

**What is left.** Such a body must declare its length, be canonical, have at most 512 MiB, and come from a server that shares a room. A single EDU of over 24 MiB is [cut into pieces](a-huge-edu-of-room-keys-was-dropped.md), or else dropped with a warning, so that the queue moves.
