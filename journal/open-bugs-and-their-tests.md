# Open bugs and their tests

A model wrote these expected failures. Models had found the bugs, most of them while reading [the caveats](operators-caveats.md) and [the bounds](beyond-the-bounds.md). No fix was tried here.

| Cause | Test |
|---|---|
| The ledger notes no purge. | `a_room_that_was_purged_after_the_backup_stays_purged` |
| Nor a redaction. | `a_message_that_was_redacted_after_the_backup_stays_so_without_a_peer` |
| Nor an acknowledgement. | `a_to_device_message_that_was_acknowledged_after_the_backup_does_not_come_again` |
| The job is only in memory. | `a_job_that_redacts_a_user_goes_on_after_a_restart` |
| So is a link. | `a_link_in_an_email_outlasts_a_restart` |
| A device has one token. | `both_tokens_of_a_device_work_after_an_import` |
| An invite cannot be delayed. | `a_delayed_invite_is_imported` |
| `createRoom` does not note that settings are owed. | `settings_follow_into_a_room_that_is_created_with_a_predecessor_despite_a_crash` |
| An encrypted event that is not sticky passes for a message. | `a_calls_encrypted_signalling_marks_no_mention_as_read` |
| Not traced. | `a_message_that_a_filter_hides_still_raises_the_counts` |
| A large transaction is split only between EDUs. | `a_key_is_delivered_though_its_edu_has_over_24_mib_for_other_devices` |
| Nobody tells an outsider that its invite has lost. | `an_invite_that_loses_to_its_senders_ban_ends_though_we_are_not_in_the_room` |
| The knock's template is from before the leave, and it is signed after. It wins in the room, but not at home. | `a_repeated_knock_that_crosses_a_leave_is_shown_as_the_room_has_it` |
| `MAX_ADDITIONS` | `a_server_takes_back_all_its_additions_however_many` |
| `MAX_REVIEWED`. The told state stays wrong, though in this story the current state ends right. | `a_member_keeps_no_loser_by_telling_many_more_states_before_its_winner_reaches_us` |
| `MAX_WAITING_DISPUTES` | `every_witness_that_disputes_our_state_is_heard` |
| At the greatest depth only a clock says what is older than our join. | `a_postdated_ancestor_of_our_join_is_no_news_though_its_parent_never_comes` |
| The pause between searches stops growing at two minutes. | `a_parent_that_has_been_lost_for_a_day_is_asked_for_less_often_than_at_first` |

## What did not reproduce

A model testing rooms saw that a user who had left a world-readable room was shown blank copies of later events. Ten stories on three real servers showed none. The room was opened before or after the exit, and that was a leave,
a leave in a partition, a leave before another user's join, or a kick during an outage, with and without repair. Each later event was whole or absent.

In the two of those with `repair = false`, the user did not stay joined at home either, though the kicker's server was dead.
