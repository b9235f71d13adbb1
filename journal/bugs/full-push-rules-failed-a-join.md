# Full push rules failed a join

**Found by** a model testing the clients' fixes.

**How it showed.** A user whose push rules were at their bound joined the successor of a muted room. The join was made, but it and every repeat got a 4xx.

**The cause.** `Successors::carry_over` fails the request even for an error that no repeat can mend.

**Not fixed.** Failing the request only for a 5xx or 429 mends it, but breaks `a_join_whose_settings_cannot_follow_says_so_and_a_repeat_brings_them`, whose fault in the database is reported as a 400.

**The test.** `a_user_with_full_push_rules_can_join_an_upgraded_room` is expected to fail.
