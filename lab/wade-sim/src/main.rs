//! A deterministic simulator: whole servers on virtual time, under faults drawn from a seed.
//!
//! It owns what lies around a server: the [`kernel`], the [`network`], the [`disk`] and the people
//! in a [`story`]. It never knows how a server works. It judges one by its public APIs, and by
//! which events its disk holds.

mod batch;
mod client;
mod disk;
mod kernel;
mod liar;
mod log;
mod network;
mod outcome;
mod pdu;
mod server;
mod story;

use std::{
    ops::Range,
    panic,
    path::{Path, PathBuf},
    process::{self, ExitCode},
};

use anyhow::Result;
use clap::Parser;
use rustix::process::{Resource, Rlimit, setrlimit};
use tokio::runtime;

use crate::{
    kernel::Process,
    outcome::Outcome,
    story::{Sabotage, Twists},
};

/// A server that spins never lets time pass, so only real time can stop it.
/// An honest seed with hours of searching can take a minute in an unoptimized build.
const CPU_SECONDS_PER_SEED: u64 = 240;

/// Runs whole Wade servers on virtual time, under faults drawn from a seed.
#[derive(Parser)]
struct Arguments {
    /// One seed, or a range such as 0..100000.
    #[arg(env = "WADE_SEEDS", default_value = "0..300", value_parser = numbers)]
    seeds: Range<u64>,
    /// The twists of each seed: `any` draws them from the seed. Or `none`, or a list such as `forgery,liar`.
    #[arg(long, default_value = "any")]
    twists: String,
    /// Play each seed's plot with other timings and keys: one number, or a range such as 0..100.
    #[arg(long, default_value = "0", value_parser = numbers)]
    schedules: Range<u64>,
    /// Tell the story, with the servers' logs: `info`, `debug`, `info,wade_http=debug`.
    #[arg(long, value_name = "LEVELS")]
    log: Option<String>,
    /// Print each seed's trace, a digest of every byte that was sent and its time.
    #[arg(long)]
    traces: bool,
    /// Break a promise on purpose, to see that it is noticed.
    #[arg(long)]
    sabotage: Option<Sabotage>,
    /// Be the process that runs the first seed, in this folder.
    #[arg(long, hide = true)]
    play_in: Option<PathBuf>,
}

fn numbers(text: &str) -> Result<Range<u64>> {
    Ok(match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|only| only..only + 1)?,
    })
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let twists = arguments.twists.parse().map_err(anyhow::Error::msg)?;
    match &arguments.play_in {
        Some(folder) => play(&arguments, &twists, folder),
        None => batch::run(&arguments),
    }
}

fn play(arguments: &Arguments, twists: &Twists, folder: &Path) -> Result<ExitCode> {
    let twists = twists.of_seed(arguments.seeds.start);
    let limit = Some(CPU_SECONDS_PER_SEED);
    setrlimit(Resource::Cpu, Rlimit { current: limit, maximum: limit })?;
    kernel::start(arguments.seeds.start ^ arguments.schedules.start.reverse_bits());
    wade_rooms::assert_invariants();
    log::start(arguments.log.as_deref().map(str::parse).transpose()?);
    panic::set_hook(Box::new(|panic| {
        // A crashed server's threads wind down, and may find their runtime gone.
        let is_afterlife = Process::current().is_some_and(Process::is_dead)
            || panic.payload_as_str().is_some_and(|why| why.contains("is being shutdown"));
        if !is_afterlife {
            finish(&Outcome::failed(panic.to_string()));
        }
    }));
    // The oracle would otherwise start threads, which would take turns with the servers'.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    let runtime = runtime::Builder::new_current_thread().enable_time().build()?;
    runtime.block_on(story::play(arguments.seeds.start, twists, arguments.sabotage, folder, finish))
}

/// Leaves the servers as they are, since taking them down would only cost time.
fn finish(outcome: &Outcome) -> ! {
    println!("{}", serde_json::json!(outcome));
    process::exit(0)
}
