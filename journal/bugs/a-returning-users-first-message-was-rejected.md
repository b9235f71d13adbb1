# A returning user's first message was rejected

**How it showed.** A user left, and came back through a resident that had heard neither of that nor of the latest power levels. Her first
message got an ID, and was rejected everywhere. She was out again.

**The cause.** Her message cites both her leave and her new join. Resolution orders those by the power levels that they cite, so the leave came last.

**The fix.** If the leave could come last, we sign her join once more, in the commit that saves the resident's answer. It follows both, cites the
leave's power levels and is dated after it, so it comes later in every resolution. Only a public room allows that. In any other her events wait
for full state, and are refused if the join has lost there.

**The test.** `a_returning_users_first_message_counts_though_their_leave_cited_newer_power_levels`,
`a_return_outlasts_a_leave_that_cites_newer_levels_or_bears_a_later_date`, `if_the_room_was_closed_before_that_leave_a_message_waits_and_is_then_refused`.

**The cost.** One more member event, or in a closed room a wait. Neither happens if the resident has the leave.
