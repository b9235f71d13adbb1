# A template cited a replaced join rule

**Found by** a model testing private rooms.

**How it showed.** A founder changed the join rule, left and was invited back. For half a minute her joins got 503.

**The cause.** While the state at its own join was unchecked, a resident built templates with `without_unchecked_auth`, so they cited the join rule and levels of that time. Her server took that for a stale template.
The current state still decided whether a template was given at all. But in room version 12 a join that cited a replaced public rule survived resolution against its authoriser's ban.

**The fix.** Once the witnesses are heard, a template cites the actual events.
Three tests in `crossed_joins.rs` had depended on that survival for their set-up, a join that only its own server counts. Their user is now invited by the banned member, which has that effect, and their assertions are unchanged.

**The test.** `a_founder_returns_after_the_join_rule_has_changed` and `a_user_whose_authoriser_was_banned_meanwhile_is_out_at_home_too`.
