//! The README's known issues that have a story: a script under `stories/`, which plays it against
//! real servers and scripted peers, and ends in `holds`, `BROKEN` or `could not run`.
//!
//! Each test expects its story to break in one particular way, so it fails once the bug is gone.
//! Then write the ordinary test for the fix, and delete the story and the README's line.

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

known_issues! { clients:
    a_bridge_misses_events_if_the_alias_goes_meanwhile
        => "a message that was sent while the room had its alias never reached the bridge",
    a_muted_users_messages_cannot_be_redacted
        => "the spam is still there",
    a_name_changed_during_a_join_never_reaches_the_room
        => "both requests succeeded, and the room still has her old name",
    a_repeated_upgrade_splits_the_room
        => "members follow the tombstone into one room, and the alias and the directory lead",
    a_room_made_private_stays_in_the_directory
        => "a caller without an account has read the topic",
    element_for_android_cannot_register_or_confirm_a_password
        => "the token's fallback page got",
    old_signatures_fill_the_master_key_for_good
        => "'A key with its signatures has at most",
    one_waiting_alias_holds_up_all_new_aliases
        => "Bob's createRoom had no answer within",
    quarantine_of_a_room_misses_most_ways_to_name_a_file
        => "an edit, an inline image, a member's avatar",
}

known_issues! { extensions:
    a_policy_server_makes_us_believe_that_we_lost_our_disk
        => "s the server still signs nothing, not even the policy server's dismissal",
    a_resident_that_refused_a_join_puts_the_user_in_later
        => "the server signed a new join for a deactivated user, whose own attempt had been ",
    three_names_keep_a_restored_server_from_signing
        => "Alice's messages were still refused after two minutes",
    three_names_make_a_restored_server_sign_while_it_is_behind
        => "Alice's second message was signed without her first",
}

known_issues! { faults:
    a_join_waits_behind_another_users_join
        => "a join through a healthy resident got",
    a_join_waits_for_a_resident_that_dies_in_mid_answer
        => "the join got",
    a_leave_is_undone_by_a_second_users_join
        => "Dee left, and is joined again for over",
    a_refusal_waits_for_a_silent_resident
        => "M_UNABLE_TO_AUTHORISE_JOIN after",
    a_restored_server_signs_before_it_has_its_own_events
        => "rooms Alice's new message does not follow her last one, which a peer in reach ha",
    a_returning_users_first_message_is_rejected
        => "Dee's join and message were acknowledged. Alice is never shown the message, and ",
    an_invitee_reads_shared_history_without_joining
        => "Bob never joined. He reads the message while invited",
    sync_shows_earlier_events_after_a_ban
        => "Bob's timeline has Alice's events in the order",
}

known_issues! { federation:
    a_join_that_a_plain_resident_never_announced_reads_nothing
        => "the other server was not told of Bob's join for",
    a_knock_that_is_taken_back_stays_in_the_room
        => "and the room still has him knocking",
    a_rejection_during_an_outage_never_reaches_the_room
        => "and the room still has him invited",
}

known_issues! { interop:
    a_real_client_goes_on_showing_what_was_withdrawn
        => "matrix-js-sdk still shows the banned user's message and topic",
    a_restore_stops_every_running_client
        => "its sync is in ERROR, and its log has M_UNKNOWN_POS",
}

known_issues! { load:
    a_backlog_after_a_join_costs_a_state_for_each_event
        => "whole lists had come, which in the Riverbend room take",
}

known_issues! { rooms:
    a_false_depth_hides_others_history
        => "messages, and",
    a_redaction_that_crosses_a_demotion_splits_servers
        => "'hello', None] on the two servers",
    a_withdrawn_invite_stays_after_the_server_has_left
        => "Carol is still shown the invite",
    prev_batch_repeats_the_timeline
        => "filling the gap gave",
    redacted_power_levels_split_the_state
        => "Carol is `None` at home and `join` away",
    relations_give_the_text_of_a_redacted_message
        => "/relations of a redacted message has its text",
    scrolling_forward_skips_an_absence
        => "the scroll reached the present and skipped",
    sync_goes_backwards_after_an_unban
        => "Bob's syncs had the room's events in the order",
}
