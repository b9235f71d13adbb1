# A refused join put its user in later

**How it showed.** A resident refused a join and kept it. After the user had closed her account it pushed that join as a reminder, and we signed a new one.

**The cause.** A join that failed left no trace, so it looked like one that was lost with a disk. And nobody looked at the account.

**The fix.** When a user's join is given up after it was sent, or is overtaken by [the end of an invite](an-invite-ended-a-join-that-the-room-had-taken.md), the dates between which we signed are noted. A reminder with such a join leads to a leave,
and in a room that we know the user counts as having left. No join is signed for a deactivated account, and one that is closed during a join leaves
at the end of it. A suspended account is not joined on a reminder.

**The test.** `a_resident_cannot_put_a_user_in_later_by_a_join_that_it_failed`, `a_resident_cannot_put_a_user_in_by_an_unanswered_join_that_it_overtook_with_an_ended_invite`,
`an_account_that_is_closed_during_a_join_is_not_left_in_the_room`.

**The cost.** A new table, with a row for each user and room where that has happened.
