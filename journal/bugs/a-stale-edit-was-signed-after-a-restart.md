# A stale edit was signed if it was repeated after a restart

**Found by** a tester of [the wait for a backlog](../being-behind.md).

**How it showed.** An edit of the evening's power levels got 503. The backlog came in, the server restarted, and the client's repeat undid the night's promotion.

**The cause.** The state that the first request had seen was kept only in memory.

**The fix.** It is kept on disk, from before the wait until the edit is signed or refused. There is no copy in memory.

**The test.** `an_edit_of_the_evenings_levels_is_refused_though_it_is_repeated_after_a_restart`.

**The cost.** Each change of state by our users, but for bans and their own, reads one field. One that may have to wait makes two more commits.
