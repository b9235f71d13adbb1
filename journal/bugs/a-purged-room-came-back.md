# A purged room came back by itself

**How it showed.** The room's other server was away at the purge. It later reminded us of the join, and the user was joined again, unasked.

**The cause.** The leave that the purge kept did not count as the user's last word.

**The fix.** The purge records that each user has turned the room down, and a user's own leave counts even without that. The room, which runs on
until the restart, can no longer overwrite those records. A reminder is then answered with a leave.

**The test.** `a_server_that_missed_the_leaves_does_not_bring_a_purged_room_back`.

**The cost.** None.
