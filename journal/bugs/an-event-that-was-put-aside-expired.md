# An event that was put aside expired undelivered

**How it showed.** A peer failed on one of our user's messages, which was put aside to be tried again. With retention it expired meanwhile, and the peer never got it.

**The cause.** What is owed to a peer was read from the cursors alone, and a cursor passes what is put aside.

**The fix.** A sweep also stops at the first event that some peer has refused.

**The test.** `retention::so_does_one_that_a_peer_has_failed_on`.

**The cost.** A peer that never takes it keeps our users' later events in that room on the disk, as a dead one does.
