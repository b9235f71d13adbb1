# A sync spun after the server had joined again

**How it showed.** Seed 269 passed, but took over 100 s of CPU in place of 3 s. The commit at which it appeared had only dealt it anew.
A profile of the waiting sync showed `is_recounted` and `timeline::read`, and a debugger that the rows being read were 14 million below the start of the second participation, where there are none.

**Cause.** The server had joined again past a gap (ruling 31), by the join of one of its users. Another's member event stayed the same, so their unread count went on from its last row in the earlier participation.
The 2^40 unused numbers up to the new one became their backlog. That is counted 3,000 rows at a time, and each part wakes the user's syncs to count the next, so one core was busy until a restart or a read receipt.
With a keyword that the index cannot look up, the first sync walked all those numbers before it answered.

**Fix.** What was counted in an earlier participation is dropped, and counting begins at the new join. It did so already after a restart, and for the user who made that join.

**Test.** `unread_messages_are_counted_from_our_new_join_for_a_user_who_stayed`.

**Cost.** What such a user had not read before the gap is no longer counted, nor pushed if it had not been yet. To keep it across restarts too, the backlog and the searches for mentions would need a range for each participation.
