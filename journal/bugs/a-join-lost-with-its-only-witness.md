# A join that was lost with its only witness left its user joined at home

**How it showed.** The resident died with the join and its parent. The other member denied the join, and the user stayed in a room that had never heard of them.

**The cause.** We join again only through a witness, since whoever we join through becomes one (ruling 9). Without one nothing happened.

**The fix.** If nobody has given us the state at the join, nobody confirms it, and members have denied it for eight times `rejoin_after_s`, our users leave.
They can then join through a server of their own choice.

**The test.** `if_they_stay_away_the_user_is_out_and_can_choose_that_member_themselves`.

**The cost.** If every witness is away for the first half hour after a join, one member's denial has its user leave.
