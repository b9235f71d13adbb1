# A server that had left served one that was kicked

**How it showed.** In the simulator (504266 at `e817ffb6`) a server gave a kicked one a message from after the kick, an hour later. It held the kick, and the state before the message.

**The cause.** The kick was shallower than that server's join, and so would count only once something cited it. Its user left before that. So it listed the kicked server for good, and history was shared.

**The fix.** A server that is out of the room gives no message to one that the message's own state has put out, unless it knows of a later join.

**The test.** `once_we_have_left_a_kick_from_beside_our_join_closes_what_follows_it`.

**The cost.** If that kick has lost in resolution, its target must get the message from another server.

**What is left.** While we are in the room, such a kick closes nothing until the fork is merged.
