# A failed request confirmed a join

**How it showed.** A join to a restricted room had been set aside everywhere. While the others failed to answer our requests for their heads, we took it for confirmed, and its user then stayed joined at home for good.

**The cause.** We [ask a Wade server whether it counts us out](a-join-that-was-set-aside-was-confirmed-by-a-welcome.md), and took a failure for a no.

**The fix.** A server that does not answer that question confirms nothing in that round.

**The test.** `a_user_whose_join_was_set_aside_joins_again_though_the_others_fail_at_first_to_say_so`.

**The cost.** Such a join is watched for longer.
