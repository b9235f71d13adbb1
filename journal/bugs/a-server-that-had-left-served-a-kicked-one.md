# A server that had left served one that was kicked

**How it showed.** In the simulator (504266 at `e817ffb6`) a server gave a kicked one a message from after the kick, an hour later. It held the kick, and the state before the message.

**The cause.** The kick was shallower than that server's join, and so would count only once something cited it. Its user left before that. So it listed the kicked server for good, and history was shared.

**The fix.** A server that is out of the room gives no message to one that the message's own state has put out, unless it knows of a later join, or the message has counted in its state.
The first form of this fix lacked that last exception. So after a kick had lost in resolution, a server that left withheld what may have been the only copy from a member.

**The test.** `once_we_have_left_a_kick_from_beside_our_join_closes_what_follows_it` and `a_kick_that_has_counted_and_lost_closes_nothing`.

**The cost.** If a kick from beside our join, or from an earlier stay, has lost in resolution, its target must get the message from another server.

**What is left.** While we are in the room, such a kick closes nothing until the fork is merged.
