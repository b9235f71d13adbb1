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

/// Stories of bugs that are fixed.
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

// What no server can know after a lost disk. These stories hold it to the outcome that we chose.
fixed! { unnoticed_losses:
    a_room_in_which_nobody_reads_is_not_joined_again,
    an_old_disk_is_shown_as_current,
}

fixed! { disks:
    a_device_that_was_lost_with_a_disk_stays_with_peers,
    a_restored_server_does_not_ask_a_failed_peer_again,
    an_emptied_server_signs_in_a_room_that_it_was_in,
    a_plain_server_that_lost_a_ban_is_not_told_again,
    a_large_room_is_not_joined_again_after_an_empty_disk,
    a_policy_server_makes_us_believe_that_we_lost_our_disk,
    a_real_client_goes_on_showing_what_was_withdrawn,
    a_restore_stops_every_running_client,
    a_restored_server_signs_before_it_has_its_own_events,
    the_end_of_an_invite_is_shown_twice_after_an_old_disk,
    three_names_keep_a_restored_server_from_signing,
    three_names_make_a_restored_server_sign_while_it_is_behind,
}

known_issues! { reviews:
    a_delegate_blanks_a_message_for_good
        => "plain servers keep the message without its content",
    a_silent_delegate_delays_a_message
        => "the message waited for the silent delegate",
    an_invite_waits_for_full_state
        => "the invite waited for full state",
}

fixed! { liars:
    a_false_past_rejects_our_join,
    a_liar_has_us_let_a_banned_user_in,
    a_liar_has_us_open_history_to_a_newcomer,
    an_invented_parent_hides_messages_from_a_member_who_left,
}

fixed! { witnesses:
    a_dead_witness_keeps_a_new_room_closed,
}

fixed! { stand_ins:
    an_event_counts_that_cites_made_up_power_levels,
}

known_issues! { scripted_peers:
    a_join_over_a_slow_link_takes_over_3_s
        => "the join over the slow link took over 3 s",
    a_keyless_event_keeps_a_room_without_witnesses_partial
        => "the room with the keyless event stays partial",
}

fixed! { unproven:
    a_room_goes_on_without_a_change_that_synapse_cannot_store,
    a_room_goes_on_without_a_change_whose_key_only_a_member_has,
    a_state_with_very_many_keyless_events_is_not_used,
    one_members_denial_does_not_overturn_a_past_in_a_dead_servers_name,
}

fixed! { costs:
    a_strangers_receipts_cost_much_cpu,
    waiting_acls_cost_cpu_for_each_message,
}

fixed! { failed_joins:
    a_failed_join_keeps_the_only_copy,
}

fixed! { denials:
    a_member_that_always_denied_makes_a_settled_user_leave,
}

fixed! { kept_joins:
    a_join_that_a_resident_kept_undoes_a_kick,
}

fixed! { further_joins:
    a_join_beside_a_ban_is_not_answered,
    a_second_join_waits_for_its_ancestors,
}

fixed! { reading:
    a_first_scroll_lacks_a_side_branch,
    a_page_that_waits_reads_past_a_kick,
    a_scroll_passes_a_gap_that_is_being_filled,
    an_invented_parent_stops_a_scroll,
}

known_issues! { backlogs:
    a_send_after_a_restart_waits_for_a_plain_peers_backlog
        => "the first send waited for the backlog",
}

fixed! { restarts:
    a_send_after_a_restore_waits_for_a_shallow_head,
    a_restored_server_signs_in_a_room_that_it_joined_since,
    a_returning_user_reads_the_branch_of_their_ban,
    a_second_return_forgets_the_leave,
    a_silent_room_is_not_joined_again_after_an_empty_disk,
    an_old_disk_signs_before_a_plain_peers_backlog,
}

fixed! { lost_joins:
    a_later_join_that_lost_puts_a_user_back,
    a_return_does_not_show_a_kicked_users_message_whose_join_came_back,
    a_return_does_not_show_a_message_whose_senders_join_came_back,
    a_return_shows_a_message_that_evaded_a_mute,
    an_older_join_puts_a_user_back,
}

fixed! { newcomers:
    a_liar_reads_what_we_fetch_back,
    a_silent_servers_key_keeps_a_newcomer_from_reading,
}

fixed! { lost_history:
    a_lost_event_hides_what_a_banned_user_truly_said,
}

fixed! { backdating:
    a_backdated_event_delays_full_state,
    a_banned_user_adds_a_name_to_history,
    a_user_who_is_banned_after_our_join_adds_to_history,
}
