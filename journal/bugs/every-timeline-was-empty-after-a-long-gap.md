# Every timeline was empty after a long gap

**Found by** a tester.

**How it showed.** After an outage of 6,000 messages in a room that was then quiet, an old token, a first sync and a sliding sync all gave an empty timeline, also after a restart.

**The cause.** A timeline begins after the last place of its late rows. The search for that gave up after 64 of them, and named that row, which follows all live ones in the log.

**The fix.** The bounds are gone. `last_late_place` reads the places 4,096 rows at a time, and an event only if its place would count.

**Test.** `a_room_that_is_quiet_after_a_long_gap_has_its_last_messages_in_each_timeline`.

**Cost.** A first sync reads the place of each late row since its timeline's first event. See [the figures](../places-in-history.md#what-it-costs).
