# History ended at another user's join

**How it showed.** Two of our users joined at once, and one join was the other's parent. A scroll back never got the messages before it.

**The cause.** That parent was added to the graph once more as its own user's join, and so looked like news, which backfill neither revises nor goes on from.

**The fix.** What is known to be an ancestor of our join is never news to backfill.

**The tests.** `history_goes_on_beyond_another_users_join_that_our_join_follows`. The simulator showed it first.

**The cost.** None.
