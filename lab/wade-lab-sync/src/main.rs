//! Measures what syncing costs one server, through its client API alone (docs/performance.md).
//!
//! The clients are cheap, but not free. Give the server cores of its own with `--server-cores`, and
//! run this program under `taskset` on others.

mod client;
mod crowd;
mod rooms;
mod server;

use std::{env, path::PathBuf};

use anyhow::Result;
use clap::{Parser, Subcommand};

use self::{crowd::Crowd, server::Server};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// The server to measure. By default, the `wade` beside this program.
    #[arg(long, global = true)]
    wade: Option<PathBuf>,
    /// The server's cores, as `taskset` takes them.
    #[arg(long, global = true)]
    server_cores: Option<String>,
}

#[derive(Subcommand)]
enum Benchmark {
    /// The server's CPU time for an empty sync and a first sync, in one room and in many.
    Rooms {
        #[arg(long, default_value_t = 500)]
        rooms: usize,
    },
    /// The latency of direct messages and of a room's messages, while a crowd follows that room.
    Crowd(Crowd),
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { benchmark, wade, server_cores } = Arguments::parse();
    let wade = wade.map_or_else(|| env::current_exe().map(|it| it.with_file_name("wade")), Ok)?;
    let server = Server::start(&wade, server_cores.as_deref()).await?;
    match benchmark {
        Benchmark::Rooms { rooms } => rooms::measure(&server, rooms).await,
        Benchmark::Crowd(crowd) => crowd.measure(&server).await,
    }
}
