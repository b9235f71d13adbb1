# A returning user's first message was rejected

**How it showed.** A user left, and came back through a resident that had heard neither of that nor of the latest power levels. Her first
message got an ID, and was rejected everywhere. She was out again.

**The cause.** Her message cites both her leave and her new join. Resolution orders those by the power levels that they cite, so the leave came last.

**The fix.** If the leave could come last, we sign her join once more, in the commit that saves the resident's answer. It follows both, cites the
leave's power levels and is dated after it, so it comes later in every resolution. Only a public room allows that. In any other her events wait
for full state, and are refused if the join has lost there.

**The test.** `a_returning_users_first_message_counts_though_their_leave_cited_newer_power_levels`,
`a_return_outlasts_a_leave_that_cites_newer_levels_or_bears_a_later_date`, `a_return_beside_a_closing_and_a_leave_loses_no_message_and_ends_when_the_fork_is_merged`.

**The cost.** One more member event, or in a closed room a wait. Neither happens if the resident has the leave.

## What is left

In a closed room the join that will lose is our only head, so the user shows as joined until a member's event merges it with the leave. A new leave of theirs follows both, and the state before it has them out.
So under full state it is refused (`a_user_whose_return_will_lose_to_their_leave_can_leave`). Under partial state it is taken, and full state then puts them back (`a_user_who_leaves_under_partial_state_after_a_return_beside_their_leave_stays_out`).
Both tests are expected to fail. No fix has been tried.
