# A returning user lacked a message behind cited history

**How it showed.** In the simulator a forged ban put a user out under partial state, and she joined again. A message from between the two was never shown to her.

**The cause.** It kept its partial state, which had the ban. After a return, the log of a participation that ended under partial state is authorized again, once, and a peer is asked for
the state before each event that entered the graph before a parent. That was told by their rows. But an event that was shown as history keeps that row when a later one cites it,
and there its parents come first. So a chain of old events that had been cited newest first got no states, and nor did anything that followed them.

**The fix.** A parent counts as earlier only if its row lies between the join and its child. Otherwise the state is asked for.

**The test.** `a_user_whom_a_forged_ban_had_put_out_reads_what_was_said_until_they_came_back`.

**The cost.** After such a participation, one more state is fetched for each of its events that cites history.
