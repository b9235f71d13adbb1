//! The lab's runner: it turns a scenario into a federation of real servers, loads it, breaks it, and
//! records what its clients and peers saw.
//!
//! It owns the plan and the clock. It never knows a server's insides, driving each through its command
//! line and public APIs alone, and it passes no judgement: `wade-lab-check` does, from the history.
//! It only cuts short a large run that has plainly failed.

mod budget;
mod cache;
mod client;
mod demo;
mod import;
mod machines;
mod node;
mod plan;
mod progress;
mod replicated;
mod run;
mod scenario;
mod site;
mod wild;

use std::{
    env, fs,
    net::IpAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use tokio::{
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};
use wade_lab_check::{Report, history};

use self::{
    budget::Budget,
    import::Importer,
    machines::{Disks, Machines, Roster},
    progress::Progress,
    run::{Ending, PlainFailure, Setup},
    scenario::Scenario,
    site::DataFolder,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROMISE_BROKEN: u8 = 1;
const COULD_NOT_RUN: u8 = 2;

/// Runs a federation of real servers, breaks it, and checks every promise.
///
/// Exits with 0 if every promise held, 1 on a violation, and 2 if it could not tell.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a scenario, and writes history.jsonl, report.json and report.html
    Run(RunArgs),
    /// Judges a run's history again
    Check { folder: PathBuf },
    /// Serves a page on which you join the full-size room from a cold server
    Demo(demo::DemoArgs),
    /// Carries the modelled links; started by a run
    #[command(hide = true)]
    Relay,
}

#[derive(Args)]
struct RunArgs {
    scenario: PathBuf,
    /// Where the history, the reports and the servers' logs go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// In place of the scenario's own
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Go on with a run of over 50 real servers even after it has plainly failed
    #[arg(long)]
    to_the_end: bool,
    #[command(flatten)]
    local: LocalArgs,
    /// The addresses at which the machines reach each other. Start this same command on each
    #[arg(long, value_name = "IP,IP,...", value_delimiter = ',', default_value = "127.0.0.1")]
    machines: Vec<IpAddr>,
    /// Which of the machines this is. Number 0 writes the report
    #[arg(long, value_name = "N", default_value_t = 0)]
    this: usize,
    /// The first of the ports, a few hundred at most, that the machines use between them
    #[arg(long, default_value_t = 13000)]
    port: u16,
}

#[derive(Args)]
struct LocalArgs {
    /// The server to run [default: the `wade` beside this program]
    #[arg(long, value_name = "BINARY")]
    wade: Option<PathBuf>,
    /// An earlier build to import the room with, so that the cache outlasts changes to the server
    #[arg(long, value_name = "BINARY")]
    import_with: Option<PathBuf>,
    /// Keeps the founders' imported data for later runs, which may share it
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// Where the servers keep their data meanwhile [default: the output folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// What to do when disk or memory look too small
    #[arg(long, value_enum, default_value_t)]
    budget: Budget,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run(args) => run(args),
        Command::Check { folder } => check(&folder).map(|report| report.outcome.exit_code()),
        Command::Demo(args) => demo::demo(args),
        Command::Relay => wade_lab_faults::run_relay().map(|()| 0).map_err(Into::into),
    };
    ExitCode::from(outcome.unwrap_or_else(|error| {
        eprintln!("wade-lab: {error:#}");
        if error.is::<PlainFailure>() { PROMISE_BROKEN } else { COULD_NOT_RUN }
    }))
}

fn run(args: RunArgs) -> Result<u8> {
    let scenario = Scenario::load(&args.scenario, args.seed)?;
    ensure!(args.this < args.machines.len(), "--this counts from 0 among --machines");
    let roster = Roster { addresses: args.machines, this: args.this, port: args.port };
    let ending = if args.to_the_end { Ending::AsPlanned } else { Ending::AtAPlainFailure };

    on_site(args.local, args.out, roster, async |setup| {
        fs::write(setup.out.join("scenario.toml"), &scenario.text)?;
        let mut machines = Machines::gather(&setup.roster).await?;
        let (block, _claim) = site::claim_block(&mut machines).await?;
        let lab = run::set_up(scenario, setup, &mut machines, block).await?;
        run::conduct(&lab, &mut machines, ending).await?;
        // Other machines' servers may still be fetching from ours, and the checker needs the memory.
        machines.exchange(()).await?;
        let folders: Vec<_> = lab.nodes.values().map(|node| node.data_dir.clone()).collect();
        let disks =
            if lab.plan.scenario.faults.is_empty() { Disks::AllLast } else { Disks::MayBeLost };
        drop(lab);
        // To make room for the histories. Whatever is left goes with the rest, at the end.
        folders.into_iter().for_each(|folder| drop(fs::remove_dir_all(folder)));

        if setup.roster.addresses.len() > 1 {
            let _task = Progress::new(true).task("Gathering the histories", None);
            machines.merge_histories(&setup.out.join(history::FILE_NAME), disks).await?;
        }
        let mut code = COULD_NOT_RUN;
        if setup.roster.this == 0 {
            let out = setup.out.clone();
            code = aside(move || check(&out)).await??.outcome.exit_code();
        }
        Ok(machines.exchange(code).await?[0])
    })
}

fn check(folder: &Path) -> Result<Report> {
    let task = Progress::new(true).task("Checking the promises", None);
    let report = wade_lab_check::check(folder)?;
    drop(task);
    println!("\n{report}\nThe report is {}", folder.join("report.html").display());
    Ok(report)
}

/// Runs `work` until it ends or is interrupted, then ends its processes and removes their data.
fn on_site(
    local: LocalArgs,
    out: PathBuf,
    roster: Roster,
    work: impl AsyncFnOnce(&mut Setup) -> Result<u8>,
) -> Result<u8> {
    let data = DataFolder::create(&out, local.data.as_deref())?;
    let wade = local.wade.unwrap_or(env::current_exe()?.with_file_name("wade"));
    let importer = Importer::new(local.import_with.as_ref().unwrap_or(&wade), local.cache)?;
    let mut setup = Setup {
        is_for_a_person: false,
        wade,
        importer,
        out,
        data: data.path.clone(),
        roster,
        budget: local.budget,
    };
    let runtime = Runtime::new()?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            // A demo that is staying up takes the interruption as its proper end.
            biased;
            outcome = work(&mut setup) => outcome,
            signal = interruption() => signal.and_then(|()| bail!("interrupted")),
        }
    });
    drop(runtime);
    outcome
}

/// Does long work on a thread that, unlike the runtime's own, an interruption need not wait for.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let (done, result) = oneshot::channel();
    thread::spawn(move || done.send(work()));
    result.await.context("a thread panicked")
}

async fn interruption() -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}
