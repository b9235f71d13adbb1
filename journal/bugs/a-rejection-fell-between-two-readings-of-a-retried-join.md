# A rejection fell between two readings of a retried join

**How it showed.** The answer to a user's join was lost, and they then rejected the invite and got 200. Now and then they were joined all the same, and stayed in.

**The cause.** Before each further attempt, the join read the user's membership to see whether anything had overtaken it. A moment later it read that again, for the last departure,
after which any other would end it. A rejection that was recorded between the two was too late for the first, and passed with the second for one from before the join.

**The fix.** Both come from one reading.

**The test.** `a_rejection_ends_an_unanswered_join_just_as_that_is_tried_again`.

**The cost.** None.
