# History ended at another user's join

**How it showed.** Two of our users joined at once, and one join was the other's parent. A scroll back never got the messages before it.

**The cause.** That parent was added to the graph once more as its own user's join, and so looked like news, which backfill neither revises nor goes on from.

**The fix.** What is known to be an ancestor of our join is never news to backfill.

**The tests.** Only the simulator has shown it, in seed 188 of that build, which then passed. It has no test of its own yet.

**The cost.** None.
