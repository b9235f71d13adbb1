//! What a merge must pass, and what a release must.

use std::thread;

use anyhow::{Context, Result, ensure};

use crate::{
    interop,
    isolation::Isolation,
    lab,
    phases::Phases,
    plan::{self, Scope},
    pool::{Job, Needs, cores},
    postgres,
    shell::cargo,
    suites::{self, END_TO_END, Suite},
};

/// Each has its own cores, since the lab holds waits to 3 s and cannot excuse a lack of them.
type Scenario = (&'static str, usize);

const SMOKE: Scenario = ("smoke", 4);
/// The longest first. They run after the tests, whose load slows even the cores that they do not use.
const SHORT_SCENARIOS: &[Scenario] =
    &[("chaos-short", 8), ("fanout-gaps", 8), ("falls-behind", 8), ("wild-short", 8)];
/// Its 310 servers need the whole machine, and are not tried on fewer cores than this.
const PEAK: Scenario = ("peak-300", 16);
const FAILOVER_CORES: usize = 2;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scenarios {
    OnlySmoke,
    All,
}

pub(crate) fn quick() -> Result<()> {
    let phases = Phases::begin()?;
    phases.run("installing PostgreSQL", postgres::install);
    let suites = phases.run("building the tests", suites::build).unwrap_or_default();
    phases.run_jobs("tests", |isolation| {
        let mut jobs = Vec::from(lints());
        jobs.extend(plan::tests(&suites, Scope::Quick, &[], isolation)?);
        Ok(jobs)
    });
    phases.end()
}

/// The tests with one of `filters` in their names, run as the whole check runs them.
pub(crate) fn only(filters: &[String]) -> Result<()> {
    let phases = Phases::begin()?;
    let suites = build_beside_installing(&phases);
    phases.run_jobs("tests", |isolation| {
        let jobs = plan::tests(&suites, Scope::Everything, filters, isolation)?;
        ensure!(!jobs.is_empty(), "no test has {} in its name", filters.join(" or "));
        Ok(jobs)
    });
    phases.end()
}

pub(crate) fn test(scenarios: Scenarios) -> Result<()> {
    let phases = Phases::begin()?;
    // Side by side, since each build has stretches on few cores. No test runs meanwhile.
    let (suites, has_lab) = thread::scope(|scope| {
        let lab = scope.spawn(|| phases.run("building the lab", lab::build).is_some());
        (build_beside_installing(&phases), lab.join().expect("a phase does not panic"))
    });
    phases.run_jobs("tests", |isolation| {
        let mut jobs = Vec::from(lints());
        let examples = cargo("test --locked --workspace --doc");
        jobs.push(Job::new("documentation", "examples", Needs::Share, examples));
        if has_lab {
            jobs.push(scenario(SMOKE, isolation)?);
        }
        if scenarios == Scenarios::All && !suites.is_empty() {
            jobs.push(failovers(&suites, isolation)?);
        }
        jobs.extend(plan::tests(&suites, Scope::Everything, &[], isolation)?);
        Ok(jobs)
    });
    if scenarios == Scenarios::All && has_lab {
        phases.run_jobs("short scenarios", |isolation| {
            SHORT_SCENARIOS.iter().map(|&short| scenario(short, isolation)).collect()
        });
        let ((peak, min_cores), cores) = (PEAK, cores()?.len());
        if cores >= min_cores {
            phases.run_jobs(peak, |isolation| Ok(vec![scenario((peak, cores), isolation)?]));
        }
    }
    phases.end()
}

fn build_beside_installing(phases: &Phases) -> Vec<Suite> {
    thread::scope(|scope| {
        scope.spawn(|| phases.run("installing PostgreSQL", postgres::install));
        scope.spawn(|| phases.run("installing Synapse and the clients", interop::install));
        phases.run("building the tests", suites::build).unwrap_or_default()
    })
}

fn lints() -> [Job; 2] {
    let clippy = cargo("clippy --locked --workspace --all-targets -- --deny warnings");
    [("format", cargo("fmt --all --check")), ("clippy", clippy)]
        .map(|(name, command)| Job::new("lints", name, Needs::Share, command))
}

fn scenario((name, cores): Scenario, isolation: &Isolation) -> Result<Job> {
    let command = isolation.apart(lab::scenario(name)?);
    Ok(Job::new("scenarios", name, Needs::OwnCores(cores), command))
}

/// All at once and on few cores, so that each has the others' servers and traffic for a load.
fn failovers(suites: &[Suite], isolation: &Isolation) -> Result<Job> {
    let suite = suites.iter().find(|it| it.name == END_TO_END).context("it has not been built")?;
    let mut command = suite.command("postgres::failover:: --test-threads=8");
    command.env("TIME_FAILOVERS", "1");
    Ok(Job::new(
        "scenarios",
        "failovers",
        Needs::OwnCores(FAILOVER_CORES),
        isolation.apart(command),
    ))
}
