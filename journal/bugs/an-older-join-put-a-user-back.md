# An older join put a user back

**How it showed.** A user left a closed room. Another of our users came through a resident that lagged, whose state had a join of hers that had lost in resolution.
She was joined again until an event cited her leave.

**The cause.** [An exit was carried into the new participation](another-users-join-undid-a-leave.md) only if it had replaced the event in the resident's state.
A join that lost is on a side branch, so no later member event cites it.

**The fix.** The exit is also carried over a join that we had stored before it. Such a join cannot be a return from that exit. Under full state resolution decides, as before.

**The test.** The story `an_older_join_puts_a_user_back`.

**The cost.** If that join does win over the exit, its user is out until the state is full.

**What is left.** A join that we stored after the exit, and that lost to it, still puts its user back (`a_later_join_that_lost_puts_a_user_back`). No cure has been tried.
