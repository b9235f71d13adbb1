# Another user's join undid a leave

**How it showed.** A server's only member left, and a second user joined through a resident that had not heard of it. The first was joined again,
read new messages, and could send none.

**The cause.** A new participation starts from the resident's state, and our old heads are only tips. We tried to sign the leave again, but that
must follow the first leave, after which no leave is allowed.

**The fix.** The leaves, kicks and bans of our users from the last day or the last thousand events are remembered. Where the resident's state has
an event that one of them replaced, the exit stands in the partial state. Under full state it becomes a head before any membership is announced,
so our next event merges it.

**The test.** `a_leave_is_not_undone_by_another_users_join`, `a_leave_or_a_kick_that_the_next_users_resident_lacks_still_counts`,
`a_leave_that_a_return_has_lost_to_still_counts_in_a_later_participation`.

**The cost.** A new record for each room. A kick that had lost in resolution while we were out keeps its user out until the state is full.
