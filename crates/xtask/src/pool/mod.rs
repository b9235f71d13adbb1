//! Running thousands of tests side by side, each in a process of its own, as many as the cores allow.
//!
//! Each job runs once. Nothing is retried, and a failure stops nothing else.

mod cores;
mod idleness;
mod job;
mod summary;

use std::{
    collections::{BTreeMap, VecDeque},
    path::Path,
    sync::mpsc,
    time::{Duration, Instant},
};

use anyhow::Result;

use self::{cores::Cores, idleness::Idleness, job::Running};
pub(crate) use self::{
    cores::cores,
    job::{Job, Needs, Outcome},
    summary::{print_failures, print_totals, write_times},
};

const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// Starts the jobs of each kind of [`Needs`] in the order given. Those that fail leave a folder in `logs`.
pub(crate) fn run(jobs: Vec<Job>, logs: &Path) -> Result<Vec<Outcome>> {
    let ([mut own, mut sharing, mut patient], mut widest) = (<[VecDeque<_>; 3]>::default(), 0);
    for job in jobs {
        match job.needs {
            Needs::OwnCores(count) => {
                widest = count.max(widest);
                own.push_back(job);
            }
            Needs::Share => sharing.push_back(job),
            Needs::Leftovers => patient.push_back(job),
        }
    }
    let (mut cores, mut outcomes) = (Cores::new(cores()?, widest), Vec::new());
    let (mut running, (exit, exits)) = (BTreeMap::<usize, Running>::new(), mpsc::channel());
    let (mut idleness, mut measured) = (Idleness::new(), Instant::now());
    loop {
        if measured.elapsed() >= MEASURE_EVERY {
            cores.note_idleness(&idleness.measure());
            measured = Instant::now();
        }
        let mut start_from = |queue: &mut VecDeque<Job>, cores: &mut Cores| {
            while let Some(taken) = queue.front().and_then(|job| cores.take(job.needs)) {
                let job = queue.pop_front().expect("it has a front");
                let (number, exit) = (outcomes.len() + running.len(), exit.clone());
                running.insert(number, job.start(taken, logs, move || _ = exit.send(number))?);
            }
            anyhow::Ok(())
        };
        start_from(&mut own, &mut cores)?;
        if own.is_empty() {
            cores.share_the_free_ones();
        }
        start_from(&mut sharing, &mut cores)?;
        start_from(&mut patient, &mut cores)?;
        if running.is_empty() {
            assert!(own.is_empty() && sharing.is_empty() && patient.is_empty(), "jobs are left");
            return Ok(outcomes);
        }
        if let Ok(number) = exits.recv_timeout(MEASURE_EVERY) {
            let ended = running.remove(&number).expect("each job exits once");
            cores.give_back(ended.job.needs, &ended.cores);
            outcomes.push(ended.finish()?);
            summary::print_line(&outcomes[outcomes.len() - 1]);
        }
        running.values_mut().for_each(Running::kill_if_hung);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs};

    use super::*;
    use crate::shell::command;

    #[test]
    fn every_job_runs_once_and_only_those_that_fail_leave_their_logs() {
        let folder = tempfile::tempdir().unwrap();
        let (runs, logs) = (folder.path().join("runs"), folder.path().join("logs"));
        let job = |name, needs, script: &str| {
            let mut shell = command("sh", "-c");
            shell.arg(format!("echo {name} >> {}; {script}", runs.display()));
            Job { must_say: Some("done"), ..Job::new("group", name, needs, shell) }
        };
        let jobs = vec![
            job("fails", Needs::OwnCores(1000), "echo done; touch $FAILED_TEST_LOGS/a.log; false"),
            job("passes", Needs::OwnCores(1), "echo done"),
            job("mute", Needs::Share, "true"),
            job("waits", Needs::Leftovers, "echo done"),
            Job {
                hung_after: Some(Duration::ZERO),
                ..job("hangs", Needs::Share, "exec sleep 600")
            },
        ];

        let outcomes = run(jobs, &logs).unwrap();

        let failed = outcomes.iter().filter(|it| it.failure.is_some()).map(|it| &*it.name);
        assert_eq!(BTreeSet::from_iter(failed), ["fails", "hangs", "mute"].into());
        assert_eq!(
            fs::read_to_string(runs).unwrap().lines().filter(|&it| it != "hangs").count(),
            4
        );
        assert_eq!(fs::read_dir(logs.join("group")).unwrap().count(), 3);
        assert!(logs.join("group/fails/a.log").exists());
    }
}
