# A template cites a replaced join rule (open)

**Found by** a model testing private rooms.

**How it shows.** A founder changes the join rule, leaves and is invited back. For half a minute her joins get 503.

**The cause.** While the state at its own join is unchecked, a resident builds templates with `without_unchecked_auth`, so they cite the join rule and levels of that time.
Her server takes that for a stale template. The current state still decides whether a template is given at all, so this alone lets nobody into a closed room.

**What was tried.** Citing the actual events in a template, once the witnesses are heard, mends the story and passes the 300 usual seeds. But then
`a_user_whose_join_was_set_aside_joins_again_if_the_room_would_let_them` and `a_plain_server_that_only_holds_our_join_does_not_outweigh_a_witness_that_denies_it` fail, so it was taken out.
A guess: their restricted joins cite the replaced public rule and survive resolution by it, so that joining again is never tried, and does not work.

**The test.** `a_founder_returns_after_the_join_rule_has_changed` is expected to fail.
