//! The commands behind `cargo xtask test` and `cargo demo`.
//!
//! It only runs other programs, and depends on nothing that would make it slow to build.

mod interop;
mod known_issues;
mod postgres;
mod shell;

use std::{
    env, fs,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
    thread,
};

use anyhow::{Result, anyhow, bail};

use crate::shell::{cargo, command, run, target_dir};

const USAGE: &str = "\
usage: cargo xtask test              format, lints, and every test
       cargo xtask interop [FILTER]  only the tests against Synapse and real clients
       cargo xtask postgres [FILTER] only the end-to-end tests, on PostgreSQL
       cargo xtask known-issues [FILTER]  only the stories of open bugs, which must still break
       cargo xtask scenario NAME     one of the lab's scenarios, with its report in target/lab/
       cargo demo [--exit]           join a generated room from a cold server, on a page";

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let outcome = match arguments.split_first() {
        Some((task, [])) if task == "test" => test(),
        Some((task, filters)) if task == "interop" => interop::test(filters),
        Some((task, filters)) if task == "postgres" => postgres::test(filters),
        Some((task, filters)) if task == "known-issues" => known_issues::test(filters),
        Some((task, [name])) if task == "scenario" => scenario(name),
        Some((task, options)) if task == "demo" => demo(options),
        _ => Err(anyhow!("unknown task\n{USAGE}")),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

fn test() -> Result<()> {
    // First, so that a missing tool is named in seconds and not after the build.
    interop::install()?;
    postgres::install()?;
    run(&mut cargo("fmt --all --check"))?;
    // Side by side, since the optimized build ends with minutes on one core. No test runs meanwhile.
    thread::scope(|scope| {
        let optimized = scope.spawn(lab);
        run(&mut cargo("clippy --locked --workspace --all-targets -- --deny warnings"))?;
        run(&mut cargo("test --locked --workspace --no-run"))?;
        optimized.join().expect("running a program does not panic")
    })?;
    run(&mut cargo("test --locked --workspace"))?;
    postgres::test(&[])?;
    interop::test(&[])?;
    known_issues::test(&[])?;
    scenario("smoke")
}

fn scenario(name: &str) -> Result<()> {
    let out = target_dir().join("lab").join(name);
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    run(lab()?.arg("run").arg(format!("scenarios/{name}.toml")).arg("--out").arg(out))
}

/// Builds the lab and the server, optimized, since one of the promises is about time.
fn lab() -> Result<Command> {
    run(&mut cargo("build --locked --release --package wade --package wade-lab"))?;
    Ok(command(target_dir().join("release/wade-lab"), ""))
}

fn demo(options: &[String]) -> Result<()> {
    // In our place, so that Ctrl-C reaches the lab alone and it can stop its servers.
    let error = lab()?.arg("demo").args(options).exec();
    bail!("cannot run wade-lab: {error}")
}
