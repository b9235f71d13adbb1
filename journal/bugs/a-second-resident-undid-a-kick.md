# A join through a second resident undid a kick

**Found by** a model checking a record of clients' requests.

**How it showed.** One request gave join, kick, join, when the first resident's answer took over a second.

**The cause.** Only joins that were resumed were compared with those sent before.

**The fix.** A second offer is compared with the unanswered joins too, and is passed over if it may follow a kick.

**Test.** The story `a_join_through_a_second_resident_undoes_no_kick`.

**A regression.** A model testing the fix found that a restricted join after an unban no longer moved on from a dead resident, since the second offer cites another authoriser. That one citation is now allowed for: `a_restricted_join_after_an_unban_moves_on_from_a_dead_resident`.
