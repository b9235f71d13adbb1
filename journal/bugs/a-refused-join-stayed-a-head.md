# A refused join stayed a head

**How it showed.** In the audit (`outsiders` 291) a banned user joined through a resident that lacked the ban, and was refused by her own server, as she should be.
Her later unban then joined her there and nowhere else. She read three messages, and her next one made the join count everywhere.

**The cause.** A further user's join that is shallower than our first one is no head at first, since it might be an ancestor of that. `count_join` makes it one.
It did so even if a member's event had cited the join meanwhile. Nothing would cite it again, so it was resolved with every later state, and won once the ban was gone.

**The fix.** A join from which a head already descends is left as it is. Resolution has decided on it, as on a join of any other depth.

**The test.** `a_refused_join_that_a_member_has_merged_does_not_count_after_an_unban`. `a_shallow_join_counts_whether_or_not_a_member_has_merged_it` shows that an honest join still counts, also under partial state.

**The cost.** A walk over the events that have come since such a join.
