//! Measures what syncing and other everyday requests cost one server, through its client API alone (docs/performance.md).
//!
//! The clients are cheap, but not free. Give the server cores of its own with `--server-cores`, and
//! run this program under `taskset` on others.

mod client;
mod crowd;
mod everyday;
mod rooms;
mod server;
mod site;

use anyhow::Result;
use clap::{Parser, Subcommand};

use self::{crowd::Crowd, everyday::Everyday, server::Server};

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    server: server::Options,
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
    /// The time of each request that clients make every day, at two sizes. Every answer is checked.
    Everyday(Everyday),
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { benchmark, server } = Arguments::parse();
    match benchmark {
        Benchmark::Rooms { rooms } => rooms::measure(&Server::start(&server).await?, rooms).await,
        Benchmark::Crowd(crowd) => crowd.measure(&Server::start(&server).await?).await,
        Benchmark::Everyday(everyday) => everyday.measure(&server).await,
    }
}
