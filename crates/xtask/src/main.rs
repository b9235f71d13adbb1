//! The commands behind `cargo xtask test` and `cargo demo`.
//!
//! It only runs other programs, and depends on nothing that would make it slow to build.

mod checks;
mod interop;
mod isolation;
mod known_issues;
mod lab;
mod package;
mod phases;
mod plan;
mod pool;
mod postgres;
mod shell;
mod suites;

use std::{
    env,
    process::{Command, ExitCode},
};

use anyhow::{Result, anyhow};

use crate::{checks::Scenarios, shell::run};

const USAGE: &str = "\
usage: cargo xtask quick             format, lints, unit tests, seeds, and end-to-end tests on SQLite
       cargo xtask test              format, lints, and every test
       cargo xtask test --scenarios  the same, and the lab's scenarios
       cargo xtask only FILTER...    the tests of any kind with one of these in their names
       cargo xtask interop [FILTER]  only the tests against Synapse and real clients
       cargo xtask postgres [FILTER] only the end-to-end tests, on PostgreSQL
       cargo xtask known-issues [FILTER]  only the stories of open bugs, which must still break
       cargo xtask scenario NAME     one of the lab's scenarios, with its report in target/lab/
       cargo xtask package [PROFILE] a tarball and a Debian package, in target/package/
       cargo demo [--exit]           join a generated room from a cold server, on a page";

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let outcome = match arguments.split_first() {
        Some((task, [])) if task == "quick" => checks::quick(),
        Some((task, [])) if task == "test" => checks::test(Scenarios::OnlySmoke),
        Some((task, [option])) if task == "test" && option == "--scenarios" => {
            checks::test(Scenarios::All)
        }
        Some((task, filters @ [_, ..])) if task == "only" => checks::only(filters),
        Some((task, filters)) if task == "interop" => run_with(interop::tests(), filters),
        Some((task, filters)) if task == "postgres" => run_with(postgres::tests(), filters),
        Some((task, filters)) if task == "known-issues" => run_with(known_issues::tests(), filters),
        Some((task, [name])) if task == "scenario" => {
            run_with(lab::build().and_then(|()| lab::scenario(name)), &[])
        }
        Some((task, [])) if task == "package" => package::package("release"),
        Some((task, [profile])) if task == "package" => package::package(profile),
        Some((task, options)) if task == "demo" => lab::demo(options),
        _ => Err(anyhow!("unknown task\n{USAGE}")),
    };
    if let Err(error) = outcome {
        eprintln!("error: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}

fn run_with(command: Result<Command>, arguments: &[String]) -> Result<()> {
    run(command?.args(arguments))
}
