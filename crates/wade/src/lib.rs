//! The `wade` command.
//!
//! It owns the settings, the data folder, the listeners and the wiring of the other crates. It
//! never knows a rule of Matrix.

mod admin_api;
mod assembly;
mod availability;
mod backup;
mod damaged_log;
mod data_dir;
mod disk;
mod doctor;
mod duration;
mod embedded;
mod export;
mod health;
mod home;
mod https;
mod import;
mod import_synapse;
mod init;
mod last_commit;
mod ledger;
mod listener;
mod log;
mod lost_keys;
mod memory;
mod metrics;
mod migrate;
mod moderation;
mod notaries;
mod one_port;
mod process;
mod reload;
mod restoring;
mod rotate_key;
mod secrets;
mod serve;
mod settings;
mod standby_files;
mod storage;
mod text_file;
mod tls;
mod uploads;
mod version;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use clap::{Parser, Subcommand};

pub use crate::embedded::Embedded;
use crate::{restoring::Choices, settings::Settings};

/// A Matrix homeserver that joins huge rooms in seconds.
#[derive(Parser)]
#[command(version = version::VERSION)]
struct Arguments {
    /// The settings file [default: ./wade.toml, or else /etc/wade/wade.toml]
    ///
    /// Variables such as WADE_CLIENT__LISTEN override it, or stand in for it.
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write the settings and the signing key of a new server, and say what to do next.
    Init(init::Init),
    #[command(flatten)]
    Configured(Configured),
}

/// The commands that need settings.
#[derive(Subcommand)]
enum Configured {
    /// Run the server in the foreground, until SIGTERM.
    Serve,
    /// Check DNS, well-known, the certificate, the clock, the disk and reachability.
    Doctor(doctor::Doctor),
    #[command(flatten)]
    Moderate(moderation::Command),
    /// Give a stopped server a new signing key, and retire the old one.
    RotateKey,
    /// Write a room or a user of a stopped server to plain files.
    #[command(subcommand)]
    Export(export::Export),
    /// Load a room into a stopped server.
    Import {
        /// The room's signed events, one a line, each after its auth events.
        #[arg(value_name = "ROOM.jsonl")]
        events: PathBuf,
    },
    /// Fill a new server from a stopped Synapse, which is left as it is.
    ImportSynapse(import_synapse::ImportSynapse),
    /// Copy the database, the secrets and the uploads into a folder. The server may be running.
    Backup(backup::Backup),
    /// Bring a backup into a data folder that has no database.
    Restore {
        folder: PathBuf,
        #[command(flatten)]
        choices: Choices,
    },
    /// Tell a stopped server that its database is an old copy, so that it catches up before it signs.
    Restored(Choices),
    /// Let a stopped server sign events although it has lost some and has not caught up.
    SignAnyway {
        /// Only in this room.
        room: Option<ruma::OwnedRoomId>,
    },
    /// Move a stopped server from SQLite to the PostgreSQL database at `storage.url`.
    Migrate {
        /// Give up the rows whose keys are too long for PostgreSQL, instead of failing.
        #[arg(long)]
        without_long_keys: bool,
    },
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

fn run(Arguments { config, command }: Arguments) -> Result<()> {
    match command {
        Command::Init(init) => init.run(config),
        Command::Configured(command) => run_with(Settings::load(config.as_deref())?, command),
    }
}

fn run_with(settings: Settings, command: Configured) -> Result<()> {
    log::start(settings.log.clone(), settings.log_format);
    let runtime = process::runtime(settings.postgres.is_some())?;
    let outcome = match command {
        Configured::Serve => {
            let _keeping =
                wade_tasks::keep_threads(runtime.handle().clone(), process::usual_threads());
            let _prompt = wade_tasks::start_prompt_thread()?;
            runtime.block_on(serve::serve(settings))
        }
        Configured::Doctor(doctor) => runtime.block_on(doctor.run(&settings)),
        Configured::Moderate(command) => runtime.block_on(command.run(&settings)),
        Configured::RotateKey => runtime.block_on(rotate_key::rotate_key(&settings)),
        Configured::Export(export) => runtime.block_on(export.run(&settings)),
        Configured::Import { events } => runtime.block_on(import::import(settings, &events)),
        Configured::ImportSynapse(import) => import.run(&settings, &runtime),
        Configured::Backup(backup) => backup::backup(&settings, backup),
        Configured::Restore { folder, choices } => {
            backup::restore(&settings, &folder).and_then(|()| {
                runtime.block_on(restoring::restored(&settings, Some(&folder), choices))
            })
        }
        Configured::Restored(choices) => {
            runtime.block_on(restoring::restored(&settings, None, choices))
        }
        Configured::SignAnyway { room } => {
            runtime.block_on(restoring::sign_anyway(&settings, room))
        }
        Configured::Migrate { without_long_keys } => migrate::migrate(&settings, without_long_keys),
    };
    // Whatever was acknowledged is on disk, so unfinished background work is not worth a wait.
    runtime.shutdown_timeout(Duration::from_secs(1));
    outcome
}
