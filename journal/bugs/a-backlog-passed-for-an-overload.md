# A backlog passed for an overload

**How it showed.** In `wild` (seed 9707) a restarted server took two pages of a backlog, and then showed nothing for 2.9 s, with its cores idle. [That had been fixed once](a-parent-was-not-sought-after-a-backlog.md).

**The cause.** The last page ends the wait that a slow page begins, but not in a room whose streams strain it. Strain was judged by how long a tick of gossip took and how much the log grew
meanwhile. A tick of a few events that waited behind a page was credited with the page's 500 rows. So the backlog was its own excuse, and no parent was sought or passed for 3 s.

**The fix.** A tick counts no more rows than it brought events, as a page already did.

**The test.** `a_few_events_that_wait_behind_a_backlog_are_no_strain` has the rule. The wait itself shows only in the lab.

**The cost.** None. In a room with a dozen events in each tick, a backlog can still be followed by that wait.
