//! Telling what came of the jobs.

use std::{cmp::Reverse, collections::BTreeMap, fs, path::Path, time::Duration};

use anyhow::Result;

use super::{Outcome, job::output_in};

pub(super) fn print_line(Outcome { group, name, time, failure, .. }: &Outcome) {
    let verdict = if failure.is_some() { "FAILED" } else { "ok" };
    println!("test {group} {name} ... {verdict} ({:.1} s)", time.as_secs_f64());
}

pub(crate) fn print_totals(outcomes: &[Outcome]) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    outcomes.iter().for_each(|it| groups.entry(&it.group).or_default().push(it));
    for (group, outcomes) in groups {
        let failed = outcomes.iter().filter(|it| it.failure.is_some()).count();
        let (verdict, passed) = (if failed > 0 { "FAILED" } else { "ok" }, outcomes.len() - failed);
        let cpu = outcomes.iter().map(|it| it.cpu).sum::<Duration>().as_secs();
        println!(
            "test result: {verdict}. {passed} passed; {failed} failed; {cpu} s of CPU; {group}"
        );
    }
}

/// Prints all that each failed job has printed.
pub(crate) fn print_failures(outcomes: &[Outcome]) {
    for Outcome { group, name, failure, .. } in outcomes {
        if let Some(logs) = failure {
            let said = fs::read(output_in(logs)).unwrap_or_default();
            println!("\n==== {group} {name}\n{}", String::from_utf8_lossy(&said));
        }
    }
}

/// Writes each job's seconds, seconds of CPU, group and name, the longest first.
pub(crate) fn write_times(outcomes: &[Outcome], file: &Path) -> Result<()> {
    let mut outcomes = Vec::from_iter(outcomes);
    outcomes.sort_by_key(|it| Reverse(it.time));
    let lines = outcomes.iter().map(|Outcome { group, name, time, cpu, .. }| {
        format!("{:.1}\t{:.1}\t{group}\t{name}\n", time.as_secs_f64(), cpu.as_secs_f64())
    });
    Ok(fs::write(file, lines.collect::<String>())?)
}
