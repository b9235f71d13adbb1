//! `wade import`: loads a room's events into a stopped server.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use ruma::OwnedEventId;
use wade_graph::Identity;
use wade_index::Indexer;
use wade_rooms::{Import, Imported, Room, Rooms};
use wade_store::Store;

use crate::{data_dir::DataDir, home::Home, settings::Settings, storage::Storage};

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub(crate) async fn import(settings: Settings, path: &Path) -> Result<()> {
    path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    let home = Home::open_stopped(storage, &settings.server_name).await?;
    let loaded = tokio::task::block_in_place(|| load_room(&home.store, &home.identity, path));
    let Imported { room_id, events, rejected, joined_members, history } =
        loaded.map_err(|error| anyhow!("{error:#}; nothing was imported"))?;
    let rooms = Rooms::open(home.store.clone(), home.identity.clone()).await?;
    let room = rooms.get(&room_id).context("the imported room is missing")?;
    restore_history(&room, history).await?;
    // Otherwise the server would spend its first moments on this.
    Indexer::new(home.store.clone()).finish(&room).await.context("cannot index the room")?;
    println!("Imported {room_id}: {events} events, {rejected} rejected, {joined_members} members");
    Ok(())
}

async fn restore_history(room: &Room, history: Vec<OwnedEventId>) -> Result<()> {
    let left = room.restore_history(history).await.context("cannot restore the room's history")?;
    if left > 0 {
        println!(
            "{}: {left} old events are shown only once another server has given them again",
            room.id()
        );
    }
    Ok(())
}

/// This blocks.
fn load_room(store: &Store, identity: &Arc<Identity>, path: &Path) -> Result<Imported> {
    let mut events =
        EventFile::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let unreadable = |error: io::Error| wade_rooms::Error::Invalid(error.to_string());
    let lines = events.by_ref().map(|event| event.map_err(unreadable));
    let outcome = Import::run(store.clone(), identity.clone(), lines);
    outcome.map_err(|(_, error)| anyhow!("{}, line {}: {error}", path.display(), events.line))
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
            let line = line.map(|it| it.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(it));
            if !line.as_ref().is_ok_and(|line| line.trim().is_empty()) {
                return Some(line);
            }
        }
    }
}
