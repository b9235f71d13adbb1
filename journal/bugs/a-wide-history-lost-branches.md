# A wide history lost branches

**Found by** a model that held each bound against ruling 27.

**How it showed.** Where the history before our join was over 500 branches wide, some of their messages were never shown.

**The cause.** The frontier was cut to 500 events, so that parents which nobody serves would not pile up.

**The fix.** The rest wait on disk, in a queue (`agenda/overflow.rs`). They return when the frontier has room, and change places with it when nobody serves it.

**The tests.** `a_history_that_is_wider_than_the_frontier_is_shown_whole` and `branches_that_nobody_serves_do_not_keep_the_others_from_their_turn`.

**The cost.** New fields of a room, only where the frontier overflows.

**What is left.** Branches that an earlier build has dropped are not found again. Behind hundreds of lost branches, the others come only with later scrolls. An excerpt's token still holds only 500.
