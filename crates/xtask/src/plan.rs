//! Which tests a check runs, and what each needs of the machine.

use std::{
    cmp::Reverse,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use anyhow::Result;
use wade_lab_postgres::STORE_VARIABLE;

use crate::{
    interop,
    isolation::Isolation,
    known_issues,
    pool::{Job, Needs},
    postgres::ON_ONE_STORE,
    suites::{END_TO_END, SEEDS, STORIES, Suite, Test},
};

/// The tests of security hold honest users' waits to seconds, but for these.
const UNTIMED_SECURITY: &[&str] = &[
    "security::client_reads::",
    "security::credentials::",
    "security::ended_sessions::",
    "security::false_joins::",
    "security::false_witnesses::",
    "security::guessed_states::",
    "security::impersonation::",
    "security::members_word::",
    "security::planted_keys::",
    "security::restrictions::",
    "security::standing::",
    "security::unstorable_events::",
    "security::ways_in::",
    "security::ways_out::",
    "security::witnesses::",
];
/// These are timed, though their modules are not.
const OTHER_ATTACKS: &[&str] = &[
    "a_provisional_join_gives_no_right_to_read_a_private_room",
    "a_resident_that_refuses_a_join_leaves_no_key_behind",
];
const ATTACK_CORES: usize = 4;

/// The other tests that a busy machine could fail. Most have a limit of a few seconds.
const TIMED: &[&str] = &[
    "a_cold_server_joins_with_one_answer_that_leans_on_its_primer",
    "a_dead_server_whose_key_nobody_has_neither_fails_a_join_nor_keeps_the_room_partial",
    "a_join_is_sent_again_if_its_primer_is_refused_spoiled_or_held_up",
    "a_kick_that_follows_an_unanswered_join_ends_the_invite",
    "a_messages_missing_content_is_sought_as_soon_as_we_are_back_in_the_room",
    "a_newcomer_reads_though_its_plain_resident_has_not_told_the_room_of_it",
    "a_peer_that_has_just_granted_a_request_is_tried_again_at_once",
    "a_peer_that_never_tells_a_state_does_not_hold_up_the_first_page",
    "a_rejoin_is_told_to_ask_again_if_one_resident_is_behind",
    "a_repeated_knock_that_crosses_a_leave_is_shown_as_the_room_has_it",
    "a_restored_server_asks_again_if_a_peers_connection_breaks",
    "a_restored_server_signs_only_once_it_has_its_own_events",
    "a_scroll_that_waits_for_the_resident_ends_when_the_feed_brings_its_page",
    "a_send_does_not_wait_for_a_silent_peer",
    "a_server_is_given_nothing_while_its_ban_is_in_the_spool",
    "a_silent_peer_is_given_its_ten_seconds_only_once",
    "a_user_is_out_whose_lost_resident_lived_long_enough_to_give_us_the_state",
    "a_user_whose_confirmed_join_is_set_aside_",
    "a_user_whose_join_lost_to_a_join_rule_is_told_before_the_turn_of_plain_peers",
    "after_two_silent_servers_a_roll_call_finds_the_one_that_is_up",
    "an_invite_that_loses_to_its_senders_ban_ends_though_we_are_not_in_the_room",
    "an_omitted_member_is_banned_at_once_through_a_plain_resident_too",
    "missing_content_is_sought_at_once_if_we_return_during_a_round",
    "settings_follow_into_a_room_that_is_created_with_a_predecessor_despite_a_crash",
    "waiting::refusals::",
    // These stories do a minute's work within their limit, or race a server's timer.
    "a_join_through_a_second_resident_undoes_no_kick",
    "a_message_beside_a_join_that_lost_is_shown_after_a_rejoin",
    "a_state_with_very_many_keyless_events_is_used",
    "rooms_that_are_read_do_not_cut_another_rooms_count",
    "the_disk_budget_outlasts_a_lost_connection_during_a_purge",
];
const TIMED_CORES: usize = 2;

/// The tests of the room engine, which have no clock.
const ENGINE: &str = "wade_rooms";

/// What these test is files, so theirs are on a real disk.
const TESTS_OF_DISKS: &[&str] = &["disks::", "as_root::"];
const SUITES_OF_DISKS: &[&str] = &["wade_store", "faults"];

/// Turns a hang into a failure that has a name. Every test's own limits are far shorter.
const HUNG_AFTER: Duration = Duration::from_mins(15);

/// The long tests of the last run that was recorded, in the form of `target/test-times.tsv`.
const LONG_TESTS: &str = include_str!("../long-tests.tsv");

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    /// What needs nothing installed but PostgreSQL, with the end-to-end tests only on SQLite.
    Quick,
    Everything,
}

/// A job for each test whose name has one of `filters` in it, or for every test if there are none.
pub(crate) fn tests(
    suites: &[Suite],
    scope: Scope,
    filters: &[String],
    isolation: &Isolation,
) -> Result<Vec<Job>> {
    let (mut jobs, left_out) = (Vec::new(), known_issues::left_out());
    for suite in suites {
        for test in suite.tests()? {
            if !(filters.is_empty() || test.matches(filters)) {
                continue;
            }
            let is_ignored_for_now = match suite.name.as_str() {
                STORIES => !test.matches(left_out),
                _ => interop::includes(&test),
            };
            if !test.is_ignored || scope == Scope::Everything && is_ignored_for_now {
                jobs.push(job(&test, &suite.name, isolation));
            }
            let has_two_stores = suite.name == END_TO_END && !test.matches(ON_ONE_STORE);
            if scope == Scope::Everything && has_two_stores && !test.is_ignored {
                let mut again = job(&test, "end_to_end_on_postgres", isolation);
                again.command.env(STORE_VARIABLE, "postgres");
                jobs.push(again);
            }
        }
    }
    // The longest go first, so that none is left to run alone. The rest are mixed, since
    // neighbours tend to be busy in the same way.
    jobs.sort_by_cached_key(|job| {
        let mut hasher = DefaultHasher::new();
        (&job.group, &job.name).hash(&mut hasher);
        (Reverse(recorded_seconds(&job.group, &job.name)), hasher.finish())
    });
    Ok(jobs)
}

fn job(test: &Test, group: &str, isolation: &Isolation) -> Job {
    let (mut command, needs) = (isolation.apart(test.command()), needs(test));
    // A limit on a send includes the disk's time, as it does for a user.
    let needs_a_disk = matches!(needs, Needs::OwnCores(_))
        || test.matches(TESTS_OF_DISKS)
        || SUITES_OF_DISKS.contains(&test.suite.name.as_str());
    if !needs_a_disk {
        isolation.spare_the_disk(&mut command);
    }
    let hung_after = (needs != Needs::Leftovers).then_some(HUNG_AFTER);
    Job {
        must_say: Some("ok. 1 passed"),
        hung_after,
        ..Job::new(group, &test.name, needs, command)
    }
}

fn needs(test: &Test) -> Needs {
    let is_attack = test.name.starts_with("security::") && !test.matches(UNTIMED_SECURITY);
    let suite = test.suite.name.as_str();
    match suite {
        SEEDS => Needs::Leftovers,
        // The long ones play random stories on every core that they see.
        ENGINE if recorded_seconds(suite, &test.name).is_some() => Needs::Leftovers,
        END_TO_END if is_attack || test.matches(OTHER_ATTACKS) => Needs::OwnCores(ATTACK_CORES),
        END_TO_END | STORIES if test.matches(TIMED) => Needs::OwnCores(TIMED_CORES),
        _ => Needs::Share,
    }
}

fn recorded_seconds(group: &str, name: &str) -> Option<u64> {
    let end = format!("\t{group}\t{name}");
    let figures = LONG_TESTS.lines().find_map(|line| line.strip_suffix(&end))?;
    figures.split_once('.')?.0.parse().ok()
}
