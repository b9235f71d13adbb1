# A sync spun after the server had joined again

**How it showed.** Seed 269 passed, but took over 100 s of CPU in place of 3 s. The commit at which it appeared had only dealt it anew.
A profile of the waiting sync showed `is_recounted` and `timeline::read`, and a debugger that the rows being read were 14 million below the start of the second participation, where there are none.

**Cause.** The server had joined again past a gap (ruling 31), by the join of one of its users. Another's member event stayed the same, so their unread count went on from its last row in the earlier participation.
The 2^40 unused numbers up to the new one became their backlog. That is counted 3,000 rows at a time, and each part wakes the user's syncs to count the next, so one core was busy until a restart or a read receipt.
With a keyword that the index cannot look up, the first sync walked all those numbers before it answered.

**The first fix** dropped what was counted in an earlier participation, and began at the new join, as a restart had always done. So what a user had not read before the gap was no longer counted, nor pushed.

**Fix.** A stay now begins at the user's own join, in whatever participation. The rows of each are evaluated by themselves, and the backlog has a range for each.

**Tests.** `what_was_unread_before_a_gap_stays_so_after_our_new_join_and_a_restart` and `the_unused_rows_between_two_participations_are_not_walked`.

**Cost.** After a restart, up to 10,000 events are evaluated for each participation that has unread ones. From before the latest, `/notifications` lists only the unread.
