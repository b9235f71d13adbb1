# A lost token kept the flag of partial state

**How it showed.** A client was told that a room's state was partial, and the server went back to a disk from before the join. When the room was back and full, no sync said so.

**The cause.** The flag is taken back if the room was partial at the client's token, and that moment was lost.

**The fix.** Each full room that is given for a lost token says that it is not partial.

**The test.** `a_client_that_was_told_of_partial_state_in_the_lost_time_is_told_that_it_is_over`.

**The cost.** One field for each room, once.
