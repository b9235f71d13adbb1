# A join that had lost put a user back

**How it showed.** A user left a closed room. Another of our users came through a resident that lagged, whose state had a join of hers that had lost in resolution.
She was joined again until an event cited her leave.

**The cause.** [An exit was carried into the new participation](another-users-join-undid-a-leave.md) only if it had replaced the event in the resident's state.
A join that lost is on a side branch, so no later member event cites it.

**The fix.** The exit is also carried over any join that we knew before the participation began, and that does not follow it. Under full state resolution decides, as before.
At first that took a join which we had stored before the exit, and so missed a return through a resident that lacked the exit.

**The tests.** The stories `an_older_join_that_lost_puts_no_user_back` and `a_later_join_that_lost_puts_no_user_back`.

**The cost.** If that join does win over the exit, its user is out until the state is full.

## What is left

A join that has lost to the closing of the room, and not to an exit, counts again if the resident lacks that closing
(`a_join_that_has_lost_to_a_closing_does_not_come_back_with_a_resident_that_lacks_the_closing`). The closing would have to be carried, and made a head. That has not been tried: a join rule does not cite the one
that it replaces, so we cannot see that the resident lacks it, and to merge a past one [can put members out](an-old-head-resets-the-state-across-a-gap.md) on every server.
