//! `wade import`: loads a room's events into a stopped server.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use wade_index::Indexer;
use wade_rooms::{Import, Imported, Rooms};

use crate::{data_dir::DataDir, home::Home, settings::Settings, storage::Storage};

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn import(settings: Settings, path: &Path) -> Result<()> {
    let mut events =
        EventFile::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    let home = Home::open_stopped(storage, &settings.server_name).await?;

    let unreadable = |error: io::Error| wade_rooms::Error::Invalid(error.to_string());
    let outcome = tokio::task::block_in_place(|| {
        let events = events.by_ref().map(|event| event.map_err(unreadable));
        Import::run(home.store.clone(), home.identity.clone(), events)
    });
    let Imported { room_id, events, rejected, joined_members } =
        outcome.map_err(|(_, error)| {
            anyhow!("{}, line {}: {error}; nothing was imported", path.display(), events.line)
        })?;
    // Otherwise the server would spend its first moments on this.
    let rooms = Rooms::open(home.store.clone(), home.identity.clone()).await?;
    let room = rooms.get(&room_id).context("the imported room is missing")?;
    Indexer::new(home.store.clone()).finish(&room).await.context("cannot index the room")?;
    println!("Imported {room_id}: {events} events, {rejected} rejected, {joined_members} members");
    Ok(())
}

/// The lines of a file that are not blank. It logs how far it has come.
struct EventFile {
    lines: io::Lines<BufReader<File>>,
    line: u64,
    bytes_read: u64,
    /// Zero for a pipe.
    bytes: u64,
    reported_at: Instant,
}

impl EventFile {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        let lines = BufReader::with_capacity(256 * 1024, file).lines();
        Ok(Self { lines, line: 0, bytes_read: 0, bytes, reported_at: Instant::now() })
    }

    fn count(&mut self, line: &str) {
        self.bytes_read += line.len() as u64 + 1;
        if self.reported_at.elapsed() >= REPORT_EVERY {
            self.reported_at = Instant::now();
            let percent = (self.bytes_read * 100).checked_div(self.bytes);
            tracing::info!(line = self.line, percent, "importing");
        }
    }
}

impl Iterator for EventFile {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let line = self.lines.next()?.inspect(|line| self.count(line));
            self.line += 1;
            if !line.as_ref().is_ok_and(|line| line.trim().is_empty()) {
                return Some(line);
            }
        }
    }
}
