# An old invite sorted above newer messages

**Found by** a model testing clients.

**How it showed.** On each new connection of sliding sync, open invites and knocks jumped to the top of the list.

**The cause.** Their `bump_stamp` was the time of the answer.

**The fix.** It is the time of the member event, and no later than now.

**The test.** `an_invite_is_sorted_by_when_it_was_sent`.
