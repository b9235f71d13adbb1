# A branch from below our join never counted where we may not send

**How it showed.** In a silent room where only moderators may send, a newcomer lacked a topic that every older server had.

**The cause.** Such a branch counted only by a [dummy event](../merging-forks.md), and none of our users could sign one.

**The fix.** If the merge is refused, what it would have cited becomes a head, on the same evidence.

**Tests.** `a_change_on_a_branch_that_is_shallower_than_our_join_counts`.

**The cost.** One re-authorization from that event. A witness that names an ancestor of our join as a head now misleads us even where we may not send.
In the simulator's 752046 this seems to have put our only user out, here alone and with no liar: the merge was refused only because its own state had her out.
It might do to count the branch only if the present state forbids us to send. That has not been tried, and there is no test.

That has been [mended since](../walking-ancestry.md#what-followed-from-it).
