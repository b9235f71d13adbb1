# A lone newcomer read past a ban

**Found by** a model reviewing the stated limits.

**How it showed.** Under partial state and shared history, our only user in a private room read a message whose parent was missing. That parent could be their ban.

**The cause.** Ruling 16 made an exception for them, for speed alone.

**The fix.** The exception is gone, and the simulator no longer names it. It costs a join to an open room nothing. In a busy room that is not open, the first message is read once its ancestors have come: [4.05 s against 2.35 s](../who-reads.md#measurements) when the exception was made. That was not measured again.

**The test.** `in_a_private_room_a_lone_newcomer_does_not_read_past_a_missing_event`.
