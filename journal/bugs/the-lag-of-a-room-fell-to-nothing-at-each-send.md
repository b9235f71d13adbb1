# The lag of a room fell to nothing at each send

**Found by** a run of the scenario `starved`.

**How it showed.** `wade_worst_room_lag_seconds` read 89, 6 and 102 in turn, while the room was steadily falling behind.

**The cause.** It was the age of the oldest head, and each of our users' events replaces the heads with a new one.

**The fix.** The first event in the spool counts too. That is one more read for each room with a backlog, when the metrics or the status are asked for.

**The test.** `the_status_says_how_far_behind_a_room_is_though_our_user_has_just_spoken`.
