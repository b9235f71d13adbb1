# A join that was lost with its only witness left its user joined at home

**How it showed.** The resident died with the join and its parent. The other member denied the join, and the user stayed in a room that had never heard of them.

**The cause.** We join again only through a witness, since whoever we join through becomes one (ruling 9). Without one nothing happened.

**The fix.** If nobody has given us the state at the join, nobody confirms it, and members have denied it for eight times `rejoin_after_s`, our users leave.
They can then join through a server of their own choice.

**The test.** `if_they_stay_away_the_user_is_out_and_can_choose_that_member_themselves`.

**The cost.** If every witness is away for the first half hour after a join, one member's denial has its user leave.

## What failed

If the resident lived long enough to give us the state, the user stays joined only at home. We tried to give the denying member a further join on its own heads, and to use
nothing of its answer. Both then had the user in, with equal states, and messages were shown both ways. But all that we send still descends from the first join, and nobody may take
our word for the state there. So a later change of name had not counted at that member after 75 s, nor a leave after two minutes, and the user was then joined only in the room.

Still to try: begin a new participation at that further join, with our own state, so that nothing more descends from the first. The member then chooses the parents of
all that we send, which is [how one silenced us](another-users-resident-silenced-us.md).
