# A leave lost to its join after a clock went back

This bug is open.

**How it showed.** In [the audit](../../lab/audit/RUNS.md#at-3bb8483). A server's clock went back four hours between a user's join and her leave. At the next fork the join won.

**The cause.** Resolution orders two memberships that cite the same power levels by their dates, and we date an event by our clock. That was always so where the levels have not changed.
Since our users' memberships cite the join's levels while a state of an earlier stay is unchecked, it is also so where they have.

**Why that change stays.** Without it, a lying resident can have a user's messages rejected for good, which takes no wrong clock.

**What is left to try.** A membership could be dated no earlier than the one it replaces. That was not built: the rules on lost tokens and on old events also read these dates, and it has not been tested against them.

**The test.** `a_leave_outlasts_a_fork_though_our_clock_went_back`, which is expected to fail. It shows the case in which the levels have not changed.
