# A restore threw out a user who had once declined

**Found by** a model testing the core.

**How it showed.** A user declined an invite and forgot the room. After a backup he joined it. The restored server found that join, and signed his leave.

**The cause.** A forgotten room passed for the user's last word, though the record was older than the join.

**The fix.** Only the user's own leave counts, by its date.

**The test.** `a_user_who_once_declined_and_forgot_a_room_gets_their_later_join_back`.
