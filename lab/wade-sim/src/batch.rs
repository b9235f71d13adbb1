//! Running many seeds: each in a process of its own, and one on every core.

use std::{
    env,
    process::{Command, ExitCode, Stdio},
    thread,
};

use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{
    Arguments,
    outcome::{Outcome, Tally},
};

pub(crate) fn run(arguments: &Arguments) -> Result<ExitCode> {
    let runs_of = |seed| arguments.schedules.clone().map(move |schedule| (seed, schedule));
    let runs = arguments.seeds.clone().flat_map(runs_of);
    let (remaining, tally) = (Mutex::new(runs.clone()), Mutex::new(Tally::new()));
    let next = || remaining.lock().next();
    let work = |core| -> Result<()> {
        // A baton passes fastest on one core. Servers then also count the same cores everywhere.
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only)?;
        while let Some((seed, schedule)) = next() {
            let Outcome { failure, trace, tally: counts } = play(seed, schedule, arguments)?;
            let seed = match schedule {
                0 => seed.to_string(),
                _ => format!("{seed} --schedules {schedule}"),
            };
            if arguments.traces {
                println!("seed {seed} has trace {trace:016x}");
            }
            let verdict = failure.inspect(|why| println!("seed {seed} failed: {why}"));
            let verdict = if verdict.is_some() { "seeds failed" } else { "seeds passed" };
            for (what, count) in counts.into_iter().chain([(verdict.to_owned(), 1)]) {
                *tally.lock().entry(what).or_default() += count;
            }
        }
        Ok(())
    };

    let allowed = sched_getaffinity(None)?;
    let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    // So that short batches side by side do not all crowd on the first cores.
    rand::seq::SliceRandom::shuffle(&mut cores[..], &mut rand::rng());
    cores.truncate(runs.take(cores.len()).count());
    thread::scope(|scope| {
        let workers: Vec<_> = cores.iter().map(|&core| scope.spawn(move || work(core))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("it does not panic"))
    })?;

    let tally = tally.into_inner();
    tally.iter().for_each(|(what, count)| println!("{count:>10} {what}"));
    if tally.contains_key("seeds failed") {
        println!("To see what happened: wade-sim SEED --twists {} --log info", arguments.twists);
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

fn play(seed: u64, schedule: u64, arguments: &Arguments) -> Result<Outcome> {
    let folder = tempfile::tempdir()?;
    let mut command = Command::new(env::current_exe()?);
    command.env_clear().arg(seed.to_string()).arg("--play-in").arg(folder.path());
    command.args(["--twists", &arguments.twists, "--schedules", &schedule.to_string()]);
    command.args(arguments.log.iter().flat_map(|levels| ["--log", levels]));
    let sabotage = arguments.sabotage.and_then(|sabotage| sabotage.to_possible_value());
    command.args(sabotage.iter().flat_map(|sabotage| ["--sabotage", sabotage.get_name()]));
    let output = command.stderr(Stdio::inherit()).output()?;
    let died = |_| Outcome::failed(format!("the simulation ended with {}", output.status));
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_else(died))
}
