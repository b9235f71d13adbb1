# Joins were served without the honest witnesses

**Found by** a model reviewing the stated limits.

**How it showed.** We let in a user whose ban our resident had hidden: once the witnesses had been silent for long enough, or in an open room once one moderator's server had agreed.

**The cause.** One wait stood for sharing history and for serving joins, and a timer or a second witness ended both.

**The fix.** An open room awaits every witness in it that answers the roll call. And a timer no longer opens the room to new servers while our resident answers: that takes the witnesses, the history, or the end of the check, for which some other server must have confirmed the state.
Our own users' invitees wait only as before, since they may know of no other server. So does a join to a restricted room that our resident cannot authorize.

**The cost.** None to our own join. The first join through us waits for one list from each plain witness, and in a huge room is refused meanwhile.
If a dead witness is needed and the history is long, joins through us are refused for over an hour, and for as long as the resident lives if nobody else can tell the state. The first join after the resident has gone may be refused too.

**The test.** `without_a_second_witness_joins_are_left_to_our_resident_until_that_is_gone`, `a_dead_witness_does_not_keep_out_whom_our_own_user_has_invited` and `a_moderator_who_bears_out_the_resident_opens_no_room_while_an_honest_one_can_be_asked`.
