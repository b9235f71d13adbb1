//! What a merge must pass, and what a release must.

use std::{process::Command, thread};

use anyhow::Result;

use crate::{
    interop, known_issues, lab, postgres,
    shell::{cargo, run},
    side_by_side::{self, MANY_CORES, Stage, cores},
    suites::{END_TO_END, SEEDS, Suites},
};

const CLIPPY: &str = "clippy --locked --workspace --all-targets -- --deny warnings";
/// Attacks take turns, and would hold up the other tests' threads while they wait.
const ATTACKS: &[&str] = &["security::"];
const NO_ATTACKS: &[&str] = &["--skip", ATTACKS[0]];
/// About half of the attacks.
const FLOODS: &[&str] = &["security::floods::", "security::unauthenticated::"];
const OTHER_ATTACKS: &[&str] = &[ATTACKS[0], "--skip", FLOODS[0], "--skip", FLOODS[1]];
const FAILOVER_CORES: usize = 2;

pub(crate) fn quick() -> Result<()> {
    prepare()?;
    let suites = Suites::build()?;
    let mut small = vec![cargo(CLIPPY)];
    small.extend(suites.commands(is_unit_test)?);
    let on_sqlite = || suites.commands(|name| name == END_TO_END);
    side_by_side::run(vec![
        Stage { name: "unit-tests", share: 3, commands: small },
        with_servers("sqlite", 3, on_sqlite()?, NO_ATTACKS)?,
        with_servers("sqlite-attacks", 2, on_sqlite()?, ATTACKS)?,
    ])
}

pub(crate) fn test() -> Result<()> {
    prepare()?;
    // Side by side, since each build has stretches on few cores. No test runs meanwhile.
    let suites = thread::scope(|scope| {
        let optimized = scope.spawn(lab::build);
        run(&mut cargo(CLIPPY))?;
        let suites = Suites::build();
        optimized.join().expect("running a program does not panic").and(suites)
    })?;
    let mut small = suites.commands(is_unit_test)?;
    small.push(cargo("test --locked --workspace --doc"));
    let on_postgres = || postgres::tests().map(|command| vec![command]);
    let on_sqlite = || suites.commands(|name| name == END_TO_END);
    let mut seeds_and_stories = suites.commands(|name| name == SEEDS)?;
    let mut stories = known_issues::tests()?;
    stories.env("RUST_TEST_THREADS", cores()?.len().min(MANY_CORES).to_string());
    seeds_and_stories.push(stories);
    let first_round = side_by_side::run(vec![
        Stage { name: "unit-tests", share: 5, commands: small },
        Stage { name: "seeds-and-stories", share: 10, commands: seeds_and_stories },
        with_servers("sqlite", 7, on_sqlite()?, NO_ATTACKS)?,
        with_servers("postgres", 10, on_postgres()?, NO_ATTACKS)?,
    ]);
    // These hold honest users' waits to seconds, so they need cores to spare.
    let second_round = side_by_side::run(vec![
        with_servers("sqlite-floods", 3, on_sqlite()?, FLOODS)?,
        with_servers("sqlite-attacks", 3, on_sqlite()?, OTHER_ATTACKS)?,
        with_servers("postgres-floods", 3, on_postgres()?, FLOODS)?,
        with_servers("postgres-attacks", 3, on_postgres()?, OTHER_ATTACKS)?,
        with_servers("interop", 4, vec![interop::tests()?], &[])?,
    ]);
    first_round.and(second_round)?;
    run(&mut lab::scenario("smoke")?)
}

/// They take turns, since the lab holds waits to 3 s and cannot excuse a lack of cores.
pub(crate) fn scenarios() -> Result<()> {
    let stage = |name, scenarios: &[&str]| {
        let commands = scenarios.iter().copied().map(lab::scenario).collect::<Result<_>>()?;
        anyhow::Ok(Stage { name, share: 1, commands })
    };
    time_failovers()?;
    let faults = ["chaos-short", "fanout-gaps", "falls-behind", "wild-short"];
    side_by_side::run(vec![stage("faults", &faults)?])?;
    // Its 310 servers need the whole machine.
    if cores()?.len() >= MANY_CORES {
        side_by_side::run(vec![stage("peak", &["peak-300"])?])?;
    }
    Ok(())
}

/// All at once and on few cores, so that each has the others' servers and traffic for a load.
fn time_failovers() -> Result<()> {
    let mut commands = Suites::build()?.commands(|name| name == END_TO_END)?;
    for command in &mut commands {
        command.args(["postgres::failover::", "--test-threads=8"]).env("TIME_FAILOVERS", "1");
    }
    side_by_side::run_on_few(FAILOVER_CORES, Stage { name: "failovers", share: 1, commands })
}

fn is_unit_test(suite: &str) -> bool {
    ![END_TO_END, SEEDS].contains(&suite)
}

/// These tests mostly wait for their servers, so more run at once than their stage has cores.
fn with_servers(
    name: &'static str,
    share: usize,
    mut commands: Vec<Command>,
    filter: &[&str],
) -> Result<Stage> {
    for command in &mut commands {
        command.args(filter).env("RUST_TEST_THREADS", cores()?.len().min(MANY_CORES).to_string());
    }
    Ok(Stage { name, share, commands })
}

/// This comes first, so that a missing tool is named in seconds and not after the build.
fn prepare() -> Result<()> {
    interop::install()?;
    postgres::install()?;
    run(&mut cargo("fmt --all --check"))
}
