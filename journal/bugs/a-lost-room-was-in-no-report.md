# A room that a restore had lost was in no report

**Found by** a tester.

**How it showed.** It gave 503 for minutes, and neither the metric nor the log showed it.

**The cause.** Only the refusal read the set of lost joins.

**The fix.** The log names each, and `wade_rooms_catching_up` counts them. The status page and `wade rooms list` still show only the rooms that are here.

**The test.** `a_lost_join_is_answered_with_503_until_a_peer_has_said_whether_it_counts`.

**The cost.** None that shows.
