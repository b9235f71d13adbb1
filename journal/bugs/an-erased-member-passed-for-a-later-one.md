# A member whom resolution had erased passed for one who joined later

**How it showed.** In the simulator (712267) a message merged a fork, and the state before it had no entry at all for a server's only user. A later merge brought back an old ban of that user.
A server that had taken in the message together with the fork then gave it to the banned server. History was shared.

**The cause.** Shared history is open to a removed server if one of its users joined after the message. Where the state before the message had no entry for a user, any join behind their present entry was taken for a later one.

**The fix.** Such a user's exit opens no message that is both deeper and later than it.

**The test.** `nor_for_a_server_whose_ban_a_merge_had_erased`.

**The cost.** A removed server gets only a redacted copy of a message from a branch that never had its user, if that is deeper and later than the user's exit. Changes of state are given as before.
