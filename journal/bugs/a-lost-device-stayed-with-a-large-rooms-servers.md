# A lost device stayed with a large room's servers

**How it showed.** After an old disk, a server that shared only a large unencrypted room with our user kept a device that no longer existed.

**The cause.** In such a room only the servers that have asked for a list are told of changes, and the record of who had asked was lost too.

**The fix.** After a restore, or at the first sign of a loss, every server in any of the user's rooms is told.

**The test.** `a_server_that_asked_in_the_lost_time_is_told_though_it_shares_only_a_large_unencrypted_room`.

**The cost.** One EDU for each of our members and each server of their rooms. A user can bring that about once in a run, by inventing a token.
