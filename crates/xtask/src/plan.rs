//! Which tests a check runs, and what each needs of the machine.

use std::hash::{DefaultHasher, Hash, Hasher};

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
    "security::standing::",
    "security::unstorable_events::",
    "security::ways_in::",
    "security::witnesses::",
];
const ATTACK_CORES: usize = 4;

/// The other end-to-end tests that a busy machine could fail: each has a limit of a few seconds.
const TIMED: &[&str] = &[
    "a_dead_server_whose_key_nobody_has_neither_fails_a_join_nor_keeps_the_room_partial",
    "a_newcomer_reads_though_its_plain_resident_has_not_told_the_room_of_it",
    "a_peer_that_never_tells_a_state_does_not_hold_up_the_first_page",
    "a_repeated_knock_that_crosses_a_leave_is_shown_as_the_room_has_it",
    "a_send_does_not_wait_for_a_silent_peer",
    "a_silent_peer_is_given_its_ten_seconds_only_once",
    "an_invite_that_loses_to_its_senders_ban_ends_though_we_are_not_in_the_room",
    "an_omitted_member_is_banned_at_once_through_a_plain_resident_too",
    "settings_follow_into_a_room_that_is_created_with_a_predecessor_despite_a_crash",
    "waiting::refusals::",
];
const TIMED_CORES: usize = 2;

/// What these test is files, so theirs are on a real disk.
const TESTS_OF_DISKS: &[&str] = &["disks::", "as_root::"];
const SUITES_OF_DISKS: &[&str] = &["wade_store", "faults"];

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
        (-recorded(&job.group, &job.name).map_or(0, |(seconds, _)| seconds as i64), hasher.finish())
    });
    Ok(jobs)
}

fn job(test: &Test, group: &str, isolation: &Isolation) -> Job {
    let (mut command, needs) = (isolation.apart(test.command()), needs(test, group));
    // A limit on a send includes the disk's time, as it does for a user.
    let needs_a_disk = matches!(needs, Needs::OwnCores(_))
        || test.matches(TESTS_OF_DISKS)
        || SUITES_OF_DISKS.contains(&test.suite.name.as_str());
    if !needs_a_disk {
        isolation.spare_the_disk(&mut command);
    }
    Job { must_say: Some("ok. 1 passed"), ..Job::new(group, &test.name, needs, command) }
}

fn needs(test: &Test, group: &str) -> Needs {
    let is_attack = test.name.starts_with("security::") && !test.matches(UNTIMED_SECURITY);
    let usual_share = match test.suite.name.as_str() {
        SEEDS => return Needs::Leftovers,
        END_TO_END if is_attack => return Needs::OwnCores(ATTACK_CORES),
        END_TO_END if test.matches(TIMED) => return Needs::OwnCores(TIMED_CORES),
        END_TO_END if !test.is_ignored => 50,
        STORIES => 30,
        _ => 100,
    };
    let share = recorded(group, &test.name).map(|(seconds, cpu)| (100.0 * cpu / seconds) as usize);
    // Even one that only waits has its busy moments.
    Needs::Share(share.unwrap_or(usual_share).max(20))
}

/// The seconds that a long test took, and its seconds of CPU.
fn recorded(group: &str, name: &str) -> Option<(f64, f64)> {
    let end = format!("\t{group}\t{name}");
    let figures = LONG_TESTS.lines().find_map(|line| line.strip_suffix(&end))?;
    let (seconds, cpu) = figures.split_once('\t')?;
    Some((seconds.parse().ok()?, cpu.parse().ok()?))
}
