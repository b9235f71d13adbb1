# A join that was given up ended a later one

**Found by** the simulator, in seed 4008927.

**How it showed.** A user's first join got no answer, and their second succeeded. A ban put them out and then lost, and we signed their leave.

**The cause.** The first join was given up during the ban, and that was recorded as the user's own departure.

**The fix.** Nothing is recorded if the user has been in the room since that join began, and is out by a ban.

**The test.** `a_join_that_is_given_up_during_a_ban_that_loses_does_not_end_a_later_one`.
