# An invite outlasted a kick after an unanswered join

**How it showed.** A resident took an invited user's join, and its answer was lost. The user was kicked before we tried again. Their clients went on showing an invite that let nobody in.

**The cause.** From outside a room, only an event that cites the invite ends it. The kick cites the join.

**The fix.** When such a join is refused on a later attempt, we ask the inviter's server for a template. If it refuses too, the invite ends here, with a leave that only the user's own clients see.
That server could have taken the invite back in any case, and no other's refusal counts. An invite that came after the join began is left alone.

**The test.** `a_kick_that_follows_an_unanswered_join_ends_the_invite`.

**The cost.** One request. The user seems to have left by themselves, and is not told why. If the inviter's server is silent just then, the invite stays until they reject it.
