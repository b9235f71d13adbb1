# A stale edit undid the night's promotion

**Found by** a tester.

**How it showed.** After a night off, a server gave the evening's power levels with no flag, and signed an edit of them that undid a promotion everywhere. It also upgraded a room without the night's bans, and vouched for a user whom it knew to be banned.

**Cause.** The room opened once a peer had said that none of the backlog was ours. Nothing recorded that its heads were still lacking.

**Fix.** The room keeps what its witnesses have shown it, and [whatever overwrites or grants waits for that](../being-behind.md).

**Test.** `an_edit_of_the_evenings_levels_is_refused_however_often_it_is_repeated`, `behind_a_backlog_nothing_is_granted_and_a_raid_can_still_be_stopped`, `a_room_that_is_behind_vouches_for_nobody_whom_the_night_has_banned`, `what_a_witness_has_signed_holds_up_changes_and_what_a_mere_member_has_signed_does_not`, `behind_a_backlog_no_route_changes_the_state_but_to_put_somebody_out`.

**Cost.** Such requests wait while the room is behind, and can get 503 or 409. A witness can hold them up, for two minutes with each head that it withholds.
