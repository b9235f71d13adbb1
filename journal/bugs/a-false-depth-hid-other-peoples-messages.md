# A false depth hid other people's messages

**How it showed.** After a member's event with depth 1, a newcomer was shown nothing of a user who had left since. And on a server that came back to the room, new messages stayed out of the sync timeline.

**The cause.** Honest servers count on from the lie. So the leave was shallower than the messages before it, and was taken to be in force at them. No state was worked out across the lie, since events were sorted by depth.
And a shallow new message seemed to be overtaken by its sender's last, since no walk leads to that across our absence.

**The fix.** States are worked out parents first. The estimate passes over a change that is dated later, if the same user sent it or backfill came by it first, and over one that the event's own auth event replaces.
A message that is dated later than its sender's last is overtaken only if a walk within this participation shows that.

**The tests.** `a_false_depth_does_not_put_a_users_leave_before_what_they_said`, `a_false_depth_does_not_put_a_users_return_after_what_they_said`, `states_are_worked_out_across_a_false_depth`, `a_leave_that_the_senders_join_follows_hides_nothing` and
`a_false_depth_during_our_absence_keeps_nobodys_messages_out_of_sync`.

**The cost.** A user who has left can have a rejected message estimated as valid by dating it before their leave. With old parents it would be valid anyway.
