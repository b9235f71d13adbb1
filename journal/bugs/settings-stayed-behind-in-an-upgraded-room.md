# Settings stayed behind in an upgraded room

**Found by** a model looking for errors that are only logged.

**How it showed.** When the database failed on a room's tags, the join of its successor got 200. The new room had no tags, and was not muted.

**The cause.** `Successors::carry_over` stopped at its first error, and logged it.

**The fix.** Each setting is tried, and a failure fails the request with words that say so. A repeated join does the rest. After a join whose request has ended, the server tries again by itself.
So it does [after a crash](a-crash-left-settings-behind-in-an-upgraded-room.md).

**The test.** `a_join_whose_settings_cannot_follow_says_so_and_a_repeat_brings_them`.
