# Full push rules failed a join

**Found by** a model testing the clients' fixes.

**How it showed.** A user whose push rules were at their bound joined the successor of a muted room. The join was made, but it and every repeat got a 4xx.

**The cause.** `Successors::carry_over` failed the request even for an error that no repeat can mend.

**The fix.** A setting for which the user has no space left stays behind, and the join succeeds. A fault of the database still fails the request.

**The test.** `a_user_with_full_push_rules_can_join_an_upgraded_room`.
