# A join exchanged no presence

**Found by** a model testing clients.

**How it showed.** Two users who started a chat saw each other as offline for up to 25 minutes.

**The cause.** Presence was sent only when it changed.

**The fix.** A user's is also sent when their rooms change, and a server that enters a room is sent that of our members.

**The test.** `a_join_exchanges_presence`.
