# Muted messages were pushed later

**Found by** a model testing everyday chat.

**How it showed.** A restart after a room was unmuted pushed what had been said while it was muted.

**The cause.** A pusher that came to events late, after a restart or its gateway's outage, judged them by the present rules alone.

**The fix.** The commit that replaces a user's push rules or ignored users keeps the old ones for their pushers. An event is pushed only if those of its time want it too.
The last 32 are kept. What a pusher has yet to judge from before those is pushed if the present ones want it.

**The test.** `a_restart_pushes_nothing_that_was_said_while_a_room_was_muted`, `what_was_muted_or_ignored_during_an_outage_is_not_pushed_after_it`.
