# A lost connection ended a purge

**Found by** a model testing the operator's tools.

**How it showed.** After a second without PostgreSQL, a purge stayed active and the disk budget was not kept.

**The cause.** Erasing gave up at its first error, and the budget waits for it.

**The fix.** It tries again until it is done.

**Test.** `the_disk_budget_outlasts_a_lost_connection_during_a_purge`.
