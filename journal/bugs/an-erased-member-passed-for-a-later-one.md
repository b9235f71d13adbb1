# A member whom resolution had erased passed for one who joined later

**How it showed.** In the simulator (712267) a message merged a fork, and the state before it had no entry at all for a server's only user. A later merge brought back an old ban of that user.
A server that had taken in the message together with the fork then gave it to the banned server. History was shared.

**The cause.** Shared history is open to a removed server if one of its users joined after the message. Where the state before the message had no entry for a user, or an older one, any join behind their present entry was taken for a later one.

**The fix.** A stay opens no message that is both deeper and later than the exit that ended it.

**The tests.** `what_follows_a_ban_is_not_for_the_banned_server_though_a_merge_had_erased_the_ban`, `what_follows_an_erased_ban_is_not_for_a_server_whose_user_had_been_there_before` and `what_follows_an_erased_ban_is_not_for_the_banned_server_once_the_ban_is_lifted`.

**The cost.** A removed server gets only a redacted copy of a message from a branch that never had its user's last stay, if that is deeper and later than the user's exit. Changes of state are given as before.
So it does if its user joined after the message, and their exit claims both a lower depth and an earlier date. A server that is in the room is not affected.

**What is left.** A user chooses the date of their own leave. If that is later than the message, the undone stay still opens it: `a_postdated_leave_does_not_let_a_stay_that_a_merge_undid_open_a_later_message` is expected to fail.
A ban that precedes the message closes it all the same (`what_follows_an_erased_ban_is_not_for_a_server_whose_user_had_postdated_their_leave`).
