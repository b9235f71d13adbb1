//! Running several lists of commands at once, each on its own share of the cores.

use std::{
    fs::{self, File},
    process::Command,
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::shell::{line_of, target_dir};

/// With fewer cores than this, a share is too small for tests that wait for servers.
pub(crate) const MANY_CORES: usize = 16;

/// Commands that run one after another.
pub(crate) struct Stage {
    pub name: &'static str,
    /// Its part of the cores, relative to the other stages'.
    pub share: usize,
    pub commands: Vec<Command>,
}

/// The cores that this thread may use.
pub(crate) fn cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Runs every command, even after one has failed. On a small machine the stages take turns.
pub(crate) fn run(stages: Vec<Stage>) -> Result<()> {
    let (cores, total) = (cores()?, stages.iter().map(|it| it.share).sum::<usize>());
    let outcomes = if cores.len() < MANY_CORES {
        Vec::from_iter(stages.into_iter().map(|stage| stage.run_on(&cores)))
    } else {
        thread::scope(|scope| {
            let (mut taken, mut threads) = (0, Vec::new());
            for stage in stages {
                let start = cores.len() * taken / total;
                taken += stage.share;
                let own = &cores[start..cores.len() * taken / total];
                threads.push(scope.spawn(|| stage.run_on(own)));
            }
            threads.into_iter().map(|it| it.join().expect("a stage does not panic")).collect()
        })
    };
    ensure_none(&outcomes.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

/// Runs one stage on no more than `count` cores.
pub(crate) fn run_on_few(count: usize, stage: Stage) -> Result<()> {
    let own = Vec::from_iter(cores()?.into_iter().take(count));
    // On a thread of its own, so that this one keeps its cores.
    ensure_none(&thread::spawn(move || stage.run_on(&own)).join().expect("a stage does not panic")?)
}

fn ensure_none(failures: &[String]) -> Result<()> {
    ensure!(failures.is_empty(), "these failed:\n{}", failures.join("\n"));
    Ok(())
}

impl Stage {
    /// Prints each command's output in one piece when it ends, and returns those that failed.
    fn run_on(self, cores: &[usize]) -> Result<Vec<String>> {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
        let (log, mut failures) = (target_dir().join(format!("{}.log", self.name)), Vec::new());
        eprintln!("{} has begun, and writes to {}", self.name, log.display());
        for mut command in self.commands {
            let (file, began) = (File::create(&log)?, Instant::now());
            let status = command.stdout(file.try_clone()?).stderr(file).status()?;
            let line = format!("{}: {}", self.name, line_of(&command));
            let said = fs::read(&log)?;
            println!("{line} ({:.0?})\n{}", began.elapsed(), String::from_utf8_lossy(&said));
            failures.extend((!status.success()).then_some(line));
        }
        Ok(failures)
    }
}
