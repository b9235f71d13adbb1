# A rejoin sent a bridge an old ban again

**Found by** a model testing everyday chat.

**How it showed.** A bot was invited, banned, unbanned and invited anew. When it joined, its bridge got the old invite and the ban a second time.

**The cause.** They had been sent from outside the room, and the rejoin gave them rows in its log.

**The fix.** As in a sync, the last exit from outside and what led to it are left out, unless one still stands in a room that we are in.

**The test.** `a_rejoin_sends_a_bridge_no_old_ban_again`.
