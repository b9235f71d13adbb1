# A late join undid a leave or a kick

**How it showed.** A user gave up on a slow resident, joined through another, and left. Then the slow one answered, and they were in again.
And a returning user who was kicked just as they came in was put back by [the join that we sign once more](a-returning-users-first-message-was-rejected.md).

**The cause.** Since joins run side by side, a user can come and go during one, and nothing looked for that. The extra join looked only at the old leave.

**The fix.** A join is neither sent nor saved if its user has stopped being joined since it began. The extra join is signed only while the user's
member event is the first join or the old leave.

**The test.** `a_slow_resident_does_not_put_back_a_user_who_has_come_and_gone_through_another`,
`the_join_that_outlasts_an_old_leave_does_not_undo_a_kick_that_came_first`.

**The cost.** Three more reads for each join.
