# A refused join stayed a head

**How it showed.** In the audit (`outsiders` 291) a banned user joined through a resident that lacked the ban, and was refused by her own server, as she should be.
Her later unban then joined her there and nowhere else. She read three messages, and her next one made the join count everywhere.

**The cause.** A further user's join that is shallower than our first one is no head at first, since it might be an ancestor of that. `count_join` makes it one.
It did so even if a member's event had cited the join meanwhile. Nothing would cite it again, so it was resolved with every later state, and won once the ban was gone.

**The fix.** A join from which a head already descends is left as it is. Resolution has decided on it, as on a join of any other depth.
If the room would let its user in, the way from that head must lead through no state that a peer has told. At first it could, and a member kept a user out by following their join and an invented parent, and lying about the state there.
If the room would not, the descendant may also have reached us before the join did.

**The test.** `a_refused_join_that_a_member_has_merged_does_not_count_after_an_unban`. `a_shallow_join_counts_whether_or_not_a_member_has_merged_it` shows that an honest join still counts, also under partial state.
Across a gap there are `a_member_cannot_keep_a_shallow_join_out_by_a_false_state_after_it`, `a_refused_join_that_was_merged_across_a_gap_does_not_count_after_an_unban` and `a_refused_join_that_reaches_us_after_its_merge_does_not_count_after_an_unban`.

**The cost.** A walk over the events that have come since such a join, and over up to 1,000 before it if the room would refuse it.

## What is left

`count_missing_exits` makes a head of a kick or ban that the state after our return lacks. If that was merged while we were away, and lost, the merge lies before our join, where we do not see it.
So the kick is resolved with every later state until we cite it, and wins if its sender is promoted again (`a_kick_that_lost_while_we_were_away_does_not_count_after_a_promotion`, which is expected to fail).

The fix has a price. If only the join's own branch has the invite, unban or join rule that allows it, our state would not let its user in, so a told state counts.
A member who follows the join and an invented parent, and leaves that branch out of the state there, then has us refuse a join that we used to take (`a_member_cannot_keep_a_shallow_join_out_by_leaving_out_its_unban_too`, which is expected to fail).
To ignore every told state would mend that, but a refused join that was merged across a gap would again count after an unban. That is worse, since it shows messages and needs no liar.
