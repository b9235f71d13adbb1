# The first wait for a backlog had holes

**Found by** a tester of [that change](../being-behind.md).

| how it showed | cause | fix |
|---|---|---|
| A kick lifted the night's ban. | It did not wait, and won in resolution. | Kicks wait. |
| A join that had waited was let in by a space that the night had taken off the list. | We vouched before the wait. | The list is read after it. |
| A room whose join rule was `private` could be opened without a wait. | Every known rule passed for stricter than an unknown one. | Both must be known. |
| A ban got 200 and made no event. | The old state still had a ban that the night had lifted. | Behind a backlog a ban is always signed. |
| Of two edits that got 503, both repeats were signed. | One edit was remembered for each user and slot. | Each content is. |
| An upgrade that had waited replaced the night's tombstone. | It read the state only after its wait. | Its tombstone is held to the state at its coming. |
| A resident that was banned held up every change. | A resident is a witness even when it is out. | Here it must be in the room. |
| The flag outlasted the ban of a user whose change claimed a great depth. | Only a deeper event replaced it. | A ban does. |
| After a restart a newcomer's unban got 409. | Partial state had omitted the target, which passed for a change. | An unknown slot has not changed. |

**Tests.** `no_join_rule_passes_for_stricter_than_one_that_we_do_not_know`, `a_join_that_has_waited_is_not_vouched_for_by_a_room_that_the_night_took_off_the_list`,
`behind_a_backlog_nothing_is_granted_and_a_raid_can_still_be_stopped`, `a_ban_behind_a_backlog_counts_though_it_seems_to_repeat_one_that_the_night_has_lifted`,
`an_edit_of_the_evenings_levels_is_refused_however_often_it_is_repeated`, `an_upgrade_is_refused_if_the_night_has_replaced_the_room`, `a_resident_holds_up_nothing_once_it_is_banned`,
`a_ban_ends_the_flag_for_its_users_own_change_whatever_depth_that_claims`. The last row has only the tester's script.

**Cost.** A kick can get 503, and a repeated ban can make a second event.
