//! The `wade` command.
//!
//! It owns the settings, the data folder, the listeners and the wiring of the other crates. It
//! never knows a rule of Matrix.

mod availability;
mod backup;
mod catching_up;
mod data_dir;
mod embedded;
mod handshake_limiter;
mod home;
mod import;
mod listener;
mod metrics;
mod migrate;
mod process;
mod serve;
mod settings;
mod storage;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use clap::{Parser, Subcommand};

pub use crate::embedded::Embedded;
use crate::settings::Settings;

/// A Matrix homeserver that joins huge rooms in seconds.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The settings file. Variables such as WADE_CLIENT__LISTEN override it, or stand in for it.
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the server in the foreground, until SIGTERM.
    Serve,
    /// Load a room into a stopped server.
    Import {
        /// The room's signed events, one a line, each after its auth events.
        #[arg(value_name = "ROOM.jsonl")]
        events: PathBuf,
    },
    /// Copy the database and the secrets into a folder. The server may be running.
    Backup { folder: PathBuf },
    /// Bring a backup into a data folder that has no database.
    Restore { folder: PathBuf },
    /// Tell a stopped server that its database is an old copy, so that it catches up before it signs.
    Restored,
    /// Let a stopped server sign events although it has lost some and has not caught up.
    SignAnyway {
        /// Only in this room.
        room: Option<ruma::OwnedRoomId>,
    },
    /// Move a stopped server from SQLite to the PostgreSQL database at `storage.url`.
    Migrate,
}

/// Does what the command line asks.
pub fn main() -> ExitCode {
    match run(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(arguments: Arguments) -> Result<()> {
    let settings = Settings::load(arguments.config.as_deref())?;
    process::start_log(settings.log.clone());
    let runtime = process::runtime()?;
    let outcome = match arguments.command {
        Command::Serve => runtime.block_on(serve::serve(settings)),
        Command::Import { events } => runtime.block_on(import::import(settings, &events)),
        Command::Backup { folder } => backup::backup(&settings, &folder),
        Command::Restore { folder } => backup::restore(&settings, &folder)
            .and_then(|()| runtime.block_on(catching_up::restored(&settings))),
        Command::Restored => runtime.block_on(catching_up::restored(&settings)),
        Command::SignAnyway { room } => runtime.block_on(catching_up::sign_anyway(&settings, room)),
        Command::Migrate => migrate::migrate(&settings),
    };
    // Whatever was acknowledged is on disk, so unfinished background work is not worth a wait.
    runtime.shutdown_timeout(Duration::from_secs(1));
    outcome
}
