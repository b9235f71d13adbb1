# The end of an invite was shown twice after an old disk

**How it showed.** An invite to a room that we are not in was taken back, and the client was shown that. The server went back to an old disk, the same event came again, and it was in a timeline again.

**The cause.** Only events of a room's log were kept out of the timelines of a client whose token had been lost.

**The fix.** Such a client is given the end of an invite or a knock from outside as state, and never in a timeline.

**The test.** The story `the_end_of_an_invite_is_shown_once_despite_an_old_disk`.

**The cost.** That goes for later ones too, until the client syncs afresh.
