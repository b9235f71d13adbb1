//! The simulator's usual seeds, and whether its word can be taken.

use std::process::Command;

/// What the simulator printed, and whether every seed passed.
fn simulate(arguments: &[&str]) -> (String, bool) {
    let output = Command::new(env!("CARGO_BIN_EXE_wade-sim")).args(arguments).output();
    let output = output.expect("it was built with this test");
    (String::from_utf8_lossy(&output.stdout).into_owned(), output.status.success())
}

/// `WADE_SEEDS=1000..2000` chooses others.
#[test]
fn no_seed_breaks_a_promise() {
    let (report, has_passed) = simulate(&[]);
    assert!(has_passed, "{report}");
    if std::env::var_os("WADE_SEEDS").is_none() {
        let ordeals = [
            "syncs with partial state",
            "refused for partial state",
            "where they are owed",
            "honest messages found",
            "transactions repeated",
            "latecomers refused",
            "faults: Death",
        ];
        for ordeal in ordeals.into_iter().chain([": relay", ": carry", ": chunk"]) {
            assert!(report.contains(ordeal), "there were no {ordeal}:\n{report}");
        }
    }
}

#[test]
fn a_seed_goes_the_same_way_every_time_whether_or_not_it_is_watched() {
    let traces = |extra: &[&str]| {
        let (report, _) = simulate(&[&["0..6", "--traces"], extra].concat());
        let traces = report.lines().filter_map(|line| line.split_once(" has trace "));
        let mut traces =
            Vec::from_iter(traces.map(|(seed, trace)| [trace, seed].map(String::from)));
        traces.sort();
        traces.dedup_by(|[a, _], [b, _]| a == b);
        traces
    };
    let first = traces(&[]);
    assert_eq!(first.len(), 6, "each seed has a trace of its own");
    assert_eq!(first, traces(&["--log", "debug"]));
}

#[test]
fn disks_that_lie_about_syncing_are_found_out() {
    let (report, has_passed) = simulate(&["0..8", "--sabotage", "lying-disks"]);
    assert!(!has_passed);
    assert!(report.contains("failed: saved:"), "{report}");
}
