# An event that was put aside expired undelivered

**How it showed.** A peer failed on one of our user's messages, which was put aside to be tried again. With retention it expired meanwhile, and the peer never got it.

**The cause.** What is owed to a peer was read from the cursors alone, and a cursor passes what is put aside.

**The fix.** A sweep also keeps the events that some peer has refused. At first it stopped at the first of them, so one message that an honest peer
could not take kept all our users' later ones in that room on the disk, for good.

**The tests.** `retention::our_message_outlasts_its_age_while_a_peer_fails_on_it`, `a_message_that_a_peer_has_failed_on_keeps_no_later_one_on_the_disk`.

**The cost.** A peer that never takes it keeps it on the disk, and a few bytes of the outbox for each later event. One that refuses 1,024 keeps all our users' later events in that room, as a dead one does.
