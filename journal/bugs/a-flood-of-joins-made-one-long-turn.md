# A flood of joins made one long turn

**How it showed.** On a busy machine `members_who_keep_pushing_joins_on_one_parent_hold_up_nobody` failed now and then. It was always the first send after the flood began that took over a second.

**The cause.** A turn of the writer takes all that has been pushed, whatever the time, so that senders cannot outrun it. Here that was 400 joins, each a new head.
After each, all the heads were resolved again, and up to 128 heads each was also tested against the state of every other. A send waited for that turn and its own.

**The fix.** Once the heads are a crowd, the state is interim until the turn ends, and they are resolved then. Whether a state has a head's server is looked up once for each server.

**The test.** The same, unchanged.

**The cost.** Among 128 heads or more, a change of state that conflicts with another head's counts for soft failure only from the end of its turn, as it does while a deep fork arrives.
