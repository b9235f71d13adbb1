# A room stayed partial after its Synapse resident had left

**Found by** a model testing the room engine.

**How it showed.** The only other member left just after our join, and the state never came.

**The cause.** Synapse refuses `/state`, `/event` and `/backfill` for a room in which it has no user.

**The fix.** It still answers `/send_join`. If the resident's users have left and it denies the state at our join, we send it the same join again and ask for the members.

**The tests.** The story `a-room-gets-full-state-though-its-synapse-resident-leaves`, which also demands a ban that the first answer omitted.

**What is left.** That takes about a minute and a half. If the resident has purged the room too, it stays partial, since to call that state full would lose its bans.
