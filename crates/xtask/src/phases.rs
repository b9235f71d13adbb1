//! The phases of a check: how long each took, and which failed.

use std::{
    fs,
    path::PathBuf,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use crate::{
    isolation::Isolation,
    pool::{self, Job, Outcome},
    shell::target_dir,
};

/// A phase that fails is noted and the check goes on, so that one run shows every failure.
pub(crate) struct Phases {
    began: Instant,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    times: Vec<String>,
    failures: Vec<String>,
    outcomes: Vec<Outcome>,
}

impl Phases {
    pub(crate) fn begin() -> Result<Self> {
        if logs().exists() {
            fs::remove_dir_all(logs())?;
        }
        Ok(Self { began: Instant::now(), record: Mutex::default() })
    }

    /// Gives nothing if the phase fails. Several may run at once.
    pub(crate) fn run<T>(&self, name: &str, phase: impl FnOnce() -> Result<T>) -> Option<T> {
        let (from, outcome, to) = (self.began.elapsed(), phase(), self.began.elapsed());
        let time =
            format!("{} for {name}, from {} to {}", clock(to - from), clock(from), clock(to));
        println!("{time}");
        self.record().times.push(time);
        outcome.inspect_err(|error| self.record().failures.push(format!("{name}: {error:#}"))).ok()
    }

    pub(crate) fn run_jobs(&self, name: &str, jobs: impl FnOnce(&Isolation) -> Result<Vec<Job>>) {
        let outcomes = self.run(name, || {
            let isolation = Isolation::new()?;
            pool::run(jobs(&isolation)?, &logs())
        });
        self.record().outcomes.extend(outcomes.into_iter().flatten());
    }

    /// What failed comes last, where it is seen even if the output is cut.
    pub(crate) fn end(self) -> Result<()> {
        let Record { times, mut failures, outcomes } = std::mem::take(&mut *self.record());
        pool::write_times(&outcomes, &target_dir().join("test-times.tsv"))?;
        pool::print_totals(&outcomes);
        pool::print_failures(&outcomes);
        println!("\n{}\n{} in all", times.join("\n"), clock(self.began.elapsed()));
        let failed = outcomes.iter().filter(|it| it.failure.is_some());
        failures.extend(failed.map(|it| format!("{} {}", it.group, it.name)));
        let (failed, logs) = (failures.join("\n"), logs());
        ensure!(failures.is_empty(), "these failed, with logs in {}:\n{failed}", logs.display());
        Ok(())
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("nothing panics with the lock")
    }
}

fn logs() -> PathBuf {
    target_dir().join("failed-tests")
}

fn clock(time: Duration) -> String {
    format!("{:2}:{:02}", time.as_secs() / 60, time.as_secs() % 60)
}
