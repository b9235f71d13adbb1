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

known_issues! { backlogs:
    a_send_after_a_restart_waits_for_a_plain_peers_backlog
        => "the first send waited for the backlog",
}

fixed! { disks:
    after_an_empty_disk_a_message_brings_us_back_and_typing_does_not,
    an_old_disk_passes_for_current_while_no_peer_answers,
    peers_learn_that_a_device_was_lost_with_a_disk,
    a_restored_server_asks_a_failed_peer_again_before_it_signs,
    a_message_after_an_empty_disk_follows_its_senders_last,
    a_plain_server_that_lost_a_ban_is_told_again,
    a_large_room_is_joined_again_after_an_empty_disk,
    after_an_empty_disk_a_receipt_brings_us_back_to_a_silent_room,
    a_message_that_a_policy_server_refused_is_no_sign_of_a_lost_disk,
    a_restored_server_signs_only_once_it_has_its_own_events,
    the_end_of_an_invite_is_shown_once_despite_an_old_disk,
    three_names_cannot_keep_a_restored_server_from_signing,
    three_names_cannot_make_a_restored_server_sign_while_it_is_behind,
    a_send_after_a_restore_does_not_wait_for_a_shallow_head,
    a_message_follows_its_senders_last_in_a_room_joined_since_the_backup,
    an_old_disk_signs_only_after_a_plain_peers_backlog,
}

fixed! { interop:
    a_real_client_stops_showing_what_was_withdrawn,
    a_running_client_goes_on_after_a_restore,
}

fixed! { liars:
    plain_servers_keep_the_redacted_copy_that_a_delegate_pushes,
    a_members_false_past_does_not_reject_our_join,
    a_liar_cannot_have_us_let_a_banned_user_in,
    a_liar_cannot_have_us_open_history_to_a_newcomer,
    a_liar_cannot_read_what_we_fetch_back,
    no_event_counts_that_cites_made_up_power_levels,
    a_member_that_always_denied_cannot_make_a_settled_user_leave,
    a_join_that_a_resident_kept_undoes_no_kick,
}

fixed! { dead_servers:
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
    a_join_beside_a_ban_is_answered,
    a_second_join_does_not_wait_for_its_ancestors,
    a_message_after_a_second_return_follows_its_senders_last,
    a_later_join_that_lost_puts_no_user_back,
    an_older_join_that_lost_puts_no_user_back,
}

fixed! { reading:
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
    a_lost_event_does_not_hide_what_a_banned_user_truly_said,
    a_backdated_event_does_not_delay_full_state,
    a_banned_user_adds_no_name_to_history,
    a_user_who_is_banned_after_our_join_adds_nothing_to_history,
}
