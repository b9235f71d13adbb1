//! The known issues that have a story: a script under `stories/`, which plays it against
//! real servers and scripted peers, and ends in `holds`, `BROKEN` or `could not run`.
//!
//! Each test expects its story to break in one particular way, so it fails once the bug is gone.
//! Then write the ordinary test for the fix, and delete the story and its line in the docs. A story that
//! shows more than an ordinary test could is listed under `fixed!` instead, and must hold.

use std::{fs, path::Path, process::Command};

/// For each story in a folder, its name and some words of how it breaks.
macro_rules! known_issues {
    ($folder:ident: $($name:ident => $words:literal,)*) => {
        mod $folder {$(
            #[test]
            #[ignore = "run by `cargo xtask known-issues`"]
            #[should_panic(expected = $words)]
            fn $name() {
                crate::play(stringify!($name));
            }
        )*}
    };
}

/// Stories that must hold, each named for what it checks.
macro_rules! fixed {
    ($folder:ident: $($name:ident,)*) => {
        mod $folder {$(
            #[test]
            #[ignore = "run by `cargo xtask known-issues`"]
            fn $name() {
                crate::play(stringify!($name));
            }
        )*}
    };
}

/// Panics with the story's verdict if it broke, and with no words of the story's if it could not be told.
fn play(name: &str) {
    let stories = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/known_issues/stories");
    let file = format!("{}.py", name.replace('_', "-"));
    let folders = fs::read_dir(&stories).expect("the stories are there").flatten();
    let story = folders.map(|it| it.path().join(&file)).find(|it| it.exists());
    let installed = Path::new(env!("CARGO_TARGET_TMPDIR")).join("interop");
    let output = Command::new(installed.join("stories/bin/python"))
        .arg("-B")
        .arg(story.expect("each test has a story"))
        .arg(env!("CARGO_BIN_EXE_wade"))
        .env("PYTHONPATH", stories.join("lib"))
        .env("WADE_INTEROP", &installed)
        .output()
        .expect("`cargo xtask known-issues` installs Python's packages");
    let said = String::from_utf8_lossy(&output.stdout);
    println!("{said}{}", String::from_utf8_lossy(&output.stderr));
    let verdict = said.lines().last().unwrap_or_default();
    if let Some(what) = verdict.strip_prefix("BROKEN: ") {
        panic!("known issue: {what}");
    }
    assert_eq!(output.status.code(), Some(0), "the story could not be told");
}

known_issues! { reviews:
    a_silent_delegate_delays_a_message
        => "the message waited for the silent delegate",
    an_invite_waits_for_full_state
        => "the invite waited for full state",
}

known_issues! { scripted_peers:
    a_join_over_a_slow_link_takes_over_3_s
        => "the join over the slow link took over 3 s",
    a_keyless_event_keeps_a_room_without_witnesses_partial
        => "the room with the keyless event stays partial",
}

fixed! { stale_invites:
    a_ban_ends_an_invite_though_the_inviter_has_left,
    a_refusal_ends_a_knock_despite_a_failed_invite,
    a_rejoin_shows_a_running_sync_no_old_ban,
}

known_issues! { denied_servers:
    a_ban_counts_though_its_denied_server_has_a_new_key
        => "after her ban Eve is `join` here",
    a_server_outside_the_list_counts_in_our_own_room
        => "has Carol as invite and Dan as None",
}

fixed! { blank_copies:
    an_honest_newcomer_blanks_no_message_on_synapse,
    a_newcomers_first_message_reaches_a_synapse_that_missed_an_earlier_one,
}

known_issues! { plain_peers:
    a_delegate_blanks_a_message_for_good
        => "plain servers keep the message without its content",
    a_message_reaches_synapse_though_its_join_was_lost
        => "Sam lacks the message under the lost join",
}

fixed! { lost_targets:
    a_redaction_during_an_absence_is_applied_through_synapse,
    a_redacted_redaction_is_applied_after_an_outage,
}

fixed! { waits:
    a_withdrawn_invite_holds_up_no_other_room,
}

known_issues! { backlogs:
    a_send_after_a_restart_waits_for_a_plain_peers_backlog
        => "the first send waited for the backlog",
}

fixed! { ledgers:
    a_ledger_that_is_copied_after_the_restore_still_counts,
    a_start_on_an_old_copy_costs_a_newer_backup_nothing,
    the_ledger_reserves_names_though_the_key_is_lost_too,
    history_comes_back_after_a_rotation_and_an_empty_disk,
    a_restore_undoes_no_erasure_of_an_account_that_it_lacks,
    a_rotation_on_an_old_data_folder_loses_no_promotion,
    a_restore_does_not_prolong_a_retired_key,
    a_second_restore_revives_no_session_from_before_a_new_password,
    a_restore_revives_no_session_that_ended_before_a_takeover,
    a_lost_deactivation_that_was_undone_takes_nothing_newer,
    a_lost_deactivation_that_was_undone_takes_what_an_old_session_saved,
}

fixed! { starting:
    a_start_that_fails_on_postgresql_ends_and_says_why,
    a_certificate_with_latin_1_before_it_is_read,
}

fixed! { imports:
    a_scroll_through_a_fork_goes_on_after_an_import,
}

fixed! { restores:
    a_user_whose_leave_was_lost_can_join_again_among_plain_peers,
    a_room_that_was_left_after_the_backup_stays_left_among_plain_peers,
}

fixed! { as_root:
    an_unsigned_transaction_does_not_fill_the_data_folder,
    lost_commits_are_noticed_after_restored_was_run_as_root,
    a_restart_on_a_full_disk_gives_no_bare_io_error,
    reading_goes_on_if_a_token_is_due_on_a_full_disk,
    a_purge_frees_a_disk_that_is_nearly_full,
    retention_frees_a_disk_that_is_nearly_full,
}

fixed! { disks:
    a_takeover_undoes_no_newer_password,
    a_restore_does_not_repeat_delayed_state_that_was_redacted,
    a_restore_sends_no_delayed_event_early_that_was_restarted,
    a_restore_demotes_no_admin_who_was_promoted_again,
    a_restore_takes_no_names_from_another_servers_ledger,
    a_key_from_before_the_ledger_does_not_replace_its_successor,
    a_rotation_on_an_old_data_folder_revives_no_session,
    after_an_empty_disk_a_message_brings_us_back_and_typing_does_not,
    an_old_data_folder_signs_nothing_while_no_peer_answers,
    the_ledger_brings_us_back_to_a_silent_room,
    a_message_after_a_restore_reaches_a_synapse_that_joined_after_the_backup,
    peers_learn_that_a_device_was_lost_with_a_disk,
    a_restored_server_asks_a_failed_peer_again_before_it_signs,
    a_message_after_an_empty_disk_follows_its_senders_last,
    a_message_follows_a_lost_one_that_the_resident_got_late,
    a_plain_server_that_lost_a_ban_is_told_again,
    a_large_room_is_joined_again_after_an_empty_disk,
    after_an_empty_disk_a_receipt_brings_us_back_to_a_silent_room,
    a_message_that_a_policy_server_refused_is_no_sign_of_a_lost_disk,
    a_restored_server_signs_only_once_it_has_its_own_events,
    a_room_that_is_left_right_after_a_restore_is_put_right_in_the_client,
    the_end_of_an_invite_is_shown_once_despite_an_old_disk,
    three_names_cannot_keep_a_restored_server_from_signing,
    three_names_cannot_make_a_restored_server_sign_while_it_is_behind,
    a_send_after_a_restore_does_not_wait_for_a_shallow_head,
    a_message_follows_its_senders_last_in_a_room_joined_since_the_backup,
    an_old_disk_signs_only_after_a_plain_peers_backlog,
}

fixed! { interop:
    messages_after_synapses_purge_arrive_in_a_silent_room,
    messages_under_anothers_arrive_after_synapses_purge,
    a_message_after_synapses_purge_arrives,
    no_member_event_cuts_off_synapse_on_postgresql,
    a_real_client_stops_showing_what_was_withdrawn,
    a_running_client_goes_on_after_a_restore,
}

fixed! { liars:
    a_members_false_past_does_not_reject_our_join,
    a_liar_cannot_have_us_let_a_banned_user_in,
    a_liar_cannot_have_us_open_history_to_a_newcomer,
    a_liar_cannot_read_what_we_fetch_back,
    no_event_counts_that_cites_made_up_power_levels,
    a_member_that_always_denied_cannot_make_a_settled_user_leave,
    a_join_that_a_resident_kept_undoes_no_kick,
}

fixed! { dead_servers:
    a_newcomer_is_heard_though_its_resident_and_a_moderator_are_down,
    a_dead_witness_does_not_keep_a_new_room_closed,
    a_room_goes_on_without_a_change_whose_key_only_a_member_has,
    a_state_with_very_many_keyless_events_is_used,
    one_members_denial_does_not_overturn_a_past_in_a_dead_servers_name,
    a_newcomer_reads_without_a_silent_servers_key,
}

fixed! { delivery:
    void_receipts_cost_little_more_than_reading_them,
    waiting_acls_are_not_read_again_for_each_message,
    a_room_goes_on_without_a_change_that_synapse_cannot_store,
    the_only_copy_is_given_back_after_a_failed_join,
}

fixed! { joins:
    a_leave_ends_a_failed_rejoin,
    a_restricted_join_after_an_unban_moves_on_from_a_dead_resident,
    a_join_that_was_taken_is_finished_though_another_resident_refuses,
    a_join_through_a_second_resident_undoes_no_kick,
    an_invite_can_be_accepted_though_the_inviters_server_cannot_serve_the_join,
    a_founder_returns_after_the_join_rule_has_changed,
    a_join_that_ends_late_keeps_the_settings_of_an_upgraded_room,
    a_join_that_is_made_again_undoes_no_kick,
    a_leave_ends_a_failed_join,
    a_restarted_server_vouches_for_nobody_whom_the_space_has_banned,
    a_restored_server_lets_no_banned_user_in,
    a_room_gets_full_state_though_its_synapse_resident_leaves,
    a_join_beside_a_ban_is_answered,
    a_second_join_does_not_wait_for_its_ancestors,
    a_message_after_a_second_return_follows_its_senders_last,
    a_later_join_that_lost_puts_no_user_back,
    an_older_join_that_lost_puts_no_user_back,
}

fixed! { reading:
    pages_of_threads_follow_history_after_a_late_branch,
    a_late_reply_takes_its_place_in_its_thread,
    a_knocker_cannot_read_the_new_topic_of_a_closed_room,
    a_banned_user_finds_no_later_message_by_search,
    a_message_beside_a_join_that_lost_is_shown_after_a_rejoin,
    scrolling_forward_from_a_link_has_both_sides_of_a_fork,
    a_banned_user_cannot_read_the_reasons_of_later_redactions,
    a_newcomers_history_has_its_residents_absence,
    a_sticky_events_context_shows_no_hidden_past,
    history_goes_on_while_the_founder_is_up_and_has_it,
    a_first_scroll_has_a_side_branch,
    a_page_that_waits_ends_at_its_readers_kick,
    a_scroll_waits_at_a_gap_that_is_being_filled,
    a_scroll_passes_an_invented_parent,
    an_invented_parent_hides_no_message_from_a_member_who_left,
    a_returning_user_cannot_read_the_branch_of_their_ban,
    a_return_shows_a_kicked_users_message_whose_join_came_back,
    a_return_shows_a_message_whose_senders_join_came_back,
    a_return_shows_no_message_that_evaded_a_mute,
}

fixed! { backdating:
    what_a_banned_user_said_behind_a_lost_event_is_hidden_until_that_comes,
    a_backdated_event_does_not_delay_full_state,
    a_banned_user_adds_no_name_to_history,
    a_user_who_is_banned_after_our_join_adds_nothing_to_history,
    old_parents_cost_about_one_list_each,
}

fixed! { redacted_copies:
    a_short_visit_shows_no_message_that_was_redacted_before_it,
    a_redaction_during_an_absence_is_applied_through_a_later_resident,
    a_redaction_that_first_came_stripped_reaches_clients,
    a_kicks_reason_is_not_taken_for_a_redactions_target,
    a_deleted_typo_redacts_nothing_of_an_erased_user,
    a_deleted_typo_redacts_no_message_that_a_newcomer_has_stripped,
    a_newcomer_takes_no_redacted_topic_from_synapse,
    a_newcomer_takes_no_redacted_topic_from_a_witness,
    a_newcomer_accepts_a_member_who_was_invited_by_email,
    a_newcomer_accepts_the_members_of_a_restricted_room_of_version_8,
    a_newcomer_has_the_names_of_the_latest_members,
    a_redaction_during_an_absence_is_applied_in_version_10,
    an_acl_that_crosses_a_join_does_not_cut_the_newcomer_off,
    clients_learn_of_state_that_is_redacted_in_a_gap,
    new_members_have_their_names_after_a_rejoin,
    newcomers_cannot_read_a_message_that_was_redacted_while_we_were_out,
    redacting_the_server_acl_does_not_split_the_room,
}

fixed! { partitions:
    a_ban_after_a_long_partition_does_not_split_an_announcement_room,
    a_join_that_lost_in_a_long_partition_ends_at_home_too,
    a_newcomer_cannot_read_the_closed_side_of_a_deep_fork,
    all_messages_come_back_once_their_sender_is_let_in,
}

fixed! { operating:
    a_copy_put_back_after_a_clean_stop_is_not_spoilt_by_a_stale_log,
    a_live_backup_outlasts_the_erasure_of_a_redacted_message,
    a_rotation_ends_a_stolen_key_though_the_clock_was_once_ahead,
    a_young_server_whose_log_is_left_behind_does_not_start_empty,
    damage_to_the_log_after_a_clean_stop_loses_nothing,
    a_standby_keeps_the_key_of_a_lost_database,
    a_restore_after_init_keeps_the_backups_key,
    migrate_finishes_on_a_database_that_holds_no_server,
    an_interrupted_restored_brings_no_stolen_key_back,
    a_process_that_wakes_late_reports_no_old_loss_again,
    a_killed_start_does_not_forget_that_commits_were_lost,
    a_failover_after_a_restore_is_no_second_restore,
    a_start_after_a_killed_restore_serves_no_empty_server,
    an_import_repeats_no_to_device_message_that_a_client_has_had,
    a_list_of_threads_goes_on_after_an_import,
    a_to_device_message_that_synapse_had_taken_is_known_when_it_is_repeated,
    what_an_import_erases_leaves_the_disk,
    wade_does_not_start_on_an_import_that_was_killed_early,
    a_branch_that_synapse_never_fetched_is_fetched_after_an_import,
    an_upload_that_was_reserved_before_an_import_can_be_made,
    a_commit_whose_wait_for_the_replica_is_cancelled_is_not_acknowledged,
    an_acknowledged_event_survives_a_reload_that_turns_synchronous_commit_off,
    a_clock_that_jumps_ahead_expires_nothing,
    nothing_is_acknowledged_beside_an_asynchronous_replica,
    a_certificate_that_is_not_yet_valid_replaces_no_good_one,
    one_large_file_does_not_take_the_cache_over_its_size,
    a_key_that_is_rotated_right_after_an_import_is_retired,
    a_message_from_just_before_a_stop_expires_on_time,
    a_redacted_message_that_was_scheduled_leaves_the_disk,
    an_interrupted_migrate_leaves_no_stale_copy,
    an_import_delivers_the_end_of_an_invite,
    a_rotation_disowns_no_event_from_a_clock_that_was_ahead,
    the_disk_budget_outlasts_a_lost_connection_during_a_purge,
}

fixed! { notifications:
    unmuting_leaves_all_devices_with_one_count,
    a_live_location_marks_no_mention_as_read,
    muted_messages_crowd_out_no_push_after_an_outage,
    a_badge_is_cleared_despite_a_gateways_hiccup,
    a_mention_beside_a_few_kilobytes_of_json_counts,
    a_restart_loses_no_mention_in_a_room_with_many_threads,
    a_restart_pushes_nothing_that_was_said_while_a_room_was_muted,
    a_scheduled_message_marks_no_mention_as_read,
    changing_ones_name_often_drops_no_unread_mention,
    rooms_that_are_read_do_not_cut_another_rooms_count,
    a_deeply_nested_push_rule_erases_no_other,
    the_oldest_of_a_thousand_thread_receipts_is_kept,
}

fixed! { moderation:
    a_denied_servers_words_reach_no_user,
    redacting_a_user_reaches_what_nobody_has_scrolled_to,
    a_user_who_blocks_invites_gets_server_notices,
    a_delayed_leave_cannot_reject_a_server_notice,
    a_denied_servers_invite_reaches_no_bridge,
    a_half_refused_admin_change_is_logged,
    a_new_name_undoes_no_kick_under_a_policy_server,
    a_room_id_cannot_write_a_line_into_the_log,
    an_upload_under_way_ends_with_a_suspension,
    invites_in_initial_state_obey_the_rate_and_the_block,
    redacting_a_user_goes_past_a_second_first_join,
    redacting_a_user_after_a_restart_reaches_the_backlog,
    redacting_a_user_reaches_what_the_server_has_missed,
    redacting_a_user_reaches_a_room_that_the_backup_lacks,
    make_admin_after_a_restart_undoes_no_change_of_power,
    leaving_a_room_after_a_restore_takes_out_who_joined_since,
}

fixed! { untold_bans:
    an_invite_ends_though_its_synapse_does_not_tell_of_the_ban,
}

fixed! { invites:
    an_invite_comes_back_if_the_ban_that_crossed_it_is_lifted,
    a_ban_ends_the_invite_that_it_crosses,
    a_declined_invite_does_not_come_back,
    an_invite_that_crosses_a_withdrawn_knock_is_usable_or_gone,
    an_invite_is_shown_if_the_leave_that_it_crossed_is_lost,
    an_invite_comes_back_if_its_kick_loses,
    a_ban_ends_two_invites_that_crossed,
    a_rejection_outlasts_a_member_that_has_yet_to_hear_of_the_invite,
    a_rejection_reaches_the_room_though_the_inviter_has_left,
    an_invite_is_withdrawn_while_a_left_room_still_resyncs,
    another_moderator_can_end_an_invite,
}

fixed! { encryption:
    a_receipt_that_a_peer_defers_holds_up_no_room_key,
    a_lazy_client_that_returns_learns_of_every_changed_member,
    synapses_users_stop_encrypting_for_devices_that_were_logged_out,
    a_kicked_users_element_encrypts_for_the_right_members,
    an_invitees_new_device_is_announced,
    an_upgrade_keeps_encryption_on_after_a_redaction,
}

fixed! { clients:
    sliding_sync_repeats_no_event_after_a_restart,
    an_expired_mention_is_not_counted,
    num_live_counts_the_new_events_of_a_timeline,
    the_gap_of_a_room_that_was_held_back_has_its_messages,
    a_suspended_user_can_redact_by_send,
    a_lazy_client_learns_of_a_ban_that_has_expired,
    a_redacted_event_is_not_judged_by_its_content,
    a_redacted_invite_does_not_leave_a_newcomers_state_interim,
    a_running_client_gets_a_message_that_first_came_blank_from_a_newcomer,
    a_user_with_full_push_rules_can_join_an_upgraded_room,
    a_repeated_join_does_not_mute_an_upgraded_room_again,
    a_preview_names_no_image_that_the_cache_has_dropped,
    presence_denies_no_shared_room_during_partial_state,
    a_restart_leaves_nobody_online_for_good,
    a_join_exchanges_presence,
    a_redaction_can_be_repeated_after_a_demotion,
    the_context_of_a_message_from_partial_state_has_the_state_of_its_time,
    members_at_a_token_from_partial_state_have_both_sides_of_a_fork,
    no_list_of_state_gives_a_newcomer_an_erased_users_name,
    a_delayed_ban_that_waits_holds_up_no_other_delayed_event,
    a_delayed_event_that_races_a_logout_ends_with_it,
    false_dates_hide_no_match_from_a_search,
    no_long_text_or_nul_breaks_wade_on_postgresql,
    a_search_of_many_rooms_reaches_the_older_matches,
    a_long_nickname_does_not_stop_a_rooms_threads_on_postgresql,
    a_list_does_not_narrow_the_state_that_a_subscription_asks_for,
    a_long_profile_in_cyrillic_can_be_fetched,
    a_progressive_photograph_of_24_megapixels_gets_a_thumbnail,
    an_alias_follows_an_upgrade_despite_a_restart,
    sliding_sync_gives_sticky_events_if_asked_later,
    a_new_login_under_an_old_device_id_loses_no_message,
    delayed_events_go_out_in_order_after_a_restart,
}

known_issues! { catching_up:
    two_bad_items_hold_up_nothing_after_a_bridges_outage
        => "the bridge lacks three good messages",
}

fixed! { filters:
    a_filtered_bot_gets_the_messages_before_a_change_that_it_undid,
}

fixed! { bridges:
    a_rejoin_sends_a_bridge_no_old_ban_again,
    an_outage_that_ends_during_a_retry_ends_in_order,
    a_bad_item_holds_up_nothing_after_a_bridges_outage,
    a_join_during_a_bridges_outage_keeps_back_no_message,
    a_bridge_is_told_of_a_returning_users_new_device,
    a_bridge_can_count_its_one_time_keys,
    a_bridge_gets_a_kick_before_the_invite_that_follows_it,
    a_bridge_is_not_given_what_was_redacted_during_its_outage,
    a_refused_item_keeps_back_no_event_of_an_outage,
    new_users_join_the_first_rooms_despite_double_puppeting,
    no_transaction_id_is_used_again_after_a_clock_was_corrected,
}

fixed! { accounts:
    a_deactivation_after_a_restore_leaves_every_room,
    a_name_changed_after_a_restore_reaches_the_room,
    a_reset_goes_to_the_spelling_that_was_confirmed,
    an_email_address_is_handled_as_the_standards_say,
    an_email_can_be_asked_for_under_r0,
    a_locked_user_cannot_refresh_their_tokens,
    a_locked_users_pusher_is_sent_nothing,
    a_logged_out_thief_cannot_act_through_a_delayed_event,
    an_erased_users_name_and_reasons_reach_no_newcomer,
    an_open_sync_ends_with_a_login_that_replaces_its_session,
    failed_logins_of_locked_and_closed_accounts_are_logged,
}
