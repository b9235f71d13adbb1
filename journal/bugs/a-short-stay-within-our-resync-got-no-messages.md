# A short stay within our resync got no messages

**Found by** a model that read the code.

**How it showed.** A server joined a closed room and left it again while our state was partial. It was never sent what our users had said in between.

**The cause.** A provisional join earns nothing in such a room, and the end of the resync made up for that only to the servers that were still in.

**The fix.** A server that has gone is owed each of our events whose true state had it joined.

**The test.** `a_server_that_joins_and_leaves_within_our_resync_is_owed_what_we_said_during_its_stay`.
