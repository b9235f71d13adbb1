# A failed join was made again after a leave

**Found by** a model testing joins under faults.

**How it showed.** A join got 502, the user's leave got 200, and seconds later they were in the room.

**The cause.** A leave looked for a knock that was under way, but not for a join. It found the user out and recorded nothing.

**The fix.** It looks for both, and records the leave, which ends the join.
A model testing that fix found that a rejoin still came back, since it cites the earlier leave, and that passed for the sign of a return. Only the leave of the latest departure counts now.

**The test.** `a_leave_ends_a_failed_join` and `a_leave_ends_a_failed_rejoin`.
