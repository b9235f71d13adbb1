//! The simulator's usual seeds, and whether its word can be taken.

use std::{collections::BTreeMap, process::Command};

/// Those of the usual seeds that meet an open bug on this build. Each must fail in just that way.
const KNOWN_FAILURES: &[KnownFailure] = &[];

struct KnownFailure {
    seed: u64,
    /// Some of what follows "failed:" in the report.
    words: &'static str,
    /// Some of the cause's sentence in docs/known-issues.md.
    issue: &'static str,
}

/// The ways in which `report` differs from one in which exactly the `known` seeds fail.
fn surprises(report: &str, known: &[KnownFailure]) -> Vec<String> {
    let mut failures = BTreeMap::from_iter(report.lines().filter_map(|line| {
        let (seed, why) = line.strip_prefix("seed ")?.split_once(" failed: ")?;
        Some((seed.parse::<u64>().ok()?, why))
    }));
    let mut surprises = Vec::new();
    for KnownFailure { seed, words, issue } in known {
        if !failures.remove(seed).is_some_and(|why| why.contains(words)) {
            surprises.push(format!("seed {seed} does not fail with '{words}'"));
        }
        if !include_str!("../../../docs/known-issues.md").contains(issue) {
            surprises.push(format!("the known issues do not say '{issue}'"));
        }
    }
    surprises.extend(failures.keys().map(|seed| format!("seed {seed} fails")));
    surprises
}

/// What the simulator printed, and whether every seed passed.
fn simulate(arguments: &[&str]) -> (String, bool) {
    let output = Command::new(env!("CARGO_BIN_EXE_wade-sim")).args(arguments).output();
    let output = output.expect("it was built with this test");
    (String::from_utf8_lossy(&output.stdout).into_owned(), output.status.success())
}

/// `WADE_SEEDS=1000..2000` chooses others, of which none may fail.
#[test]
fn no_seed_breaks_a_promise() {
    let (report, has_passed) = simulate(&[]);
    let are_usual = std::env::var_os("WADE_SEEDS").is_none();
    let known = if are_usual { KNOWN_FAILURES } else { &[] };
    assert_eq!(surprises(&report, known), [""; 0], "{report}");
    assert_eq!(has_passed, known.is_empty(), "{report}");
    if are_usual {
        let ordeals = [
            "syncs with partial state",
            "refused for partial state",
            "where they are owed",
            "honest messages found",
            "transactions repeated",
            "latecomers refused",
            "faults: Death",
            "held to history visibility",
            "parents invented",
            "contents of state events compared",
            "left to another server",
        ];
        for ordeal in ordeals.into_iter().chain([": relay", ": carry", ": chunk"]) {
            assert!(report.contains(ordeal), "there were no {ordeal}:\n{report}");
        }
    }
}

#[test]
fn a_known_failure_excuses_nothing_else() {
    let known = [KnownFailure { seed: 7, words: "s1 lacks", issue: "Known issues" }];
    let count = |report| surprises(report, &known).len();
    assert_eq!(count("seed 7 failed: saved: s1 lacks a topic"), 0);
    assert_eq!(count("200 seeds passed"), 1);
    assert_eq!(count("seed 7 failed: privacy: s1 was given a message"), 1);
    assert_eq!(count("seed 7 failed: saved: s1 lacks a topic\nseed 8 failed: s1 lacks a topic"), 1);
}

#[test]
fn a_seed_goes_the_same_way_every_time_whether_or_not_it_is_watched() {
    let traces = |extra: &[&str]| {
        let (report, _) = simulate(&[&["0..6", "--schedules", "0..2", "--traces"], extra].concat());
        let traces = report.lines().filter_map(|line| line.split_once(" has trace "));
        let mut traces =
            Vec::from_iter(traces.map(|(seed, trace)| [trace, seed].map(String::from)));
        traces.sort();
        traces.dedup_by(|[a, _], [b, _]| a == b);
        traces
    };
    let first = traces(&[]);
    assert_eq!(first.len(), 12, "each seed and schedule has a trace of its own");
    assert_eq!(first, traces(&["--log", "debug"]));
}

#[test]
fn disks_that_lie_about_syncing_are_found_out() {
    let (report, has_passed) = simulate(&["0..8", "--sabotage", "lying-disks"]);
    assert!(!has_passed);
    assert!(report.contains("failed: saved:"), "{report}");
    assert!(!surprises(&report, &[]).is_empty(), "{report}");
}
