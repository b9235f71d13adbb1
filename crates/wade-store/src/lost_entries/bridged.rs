//! Which events application services have taken, so that none gets one again that comes back after a restore.
//!
//! A busy bridge would swamp the ledger's other entries. So these have two files of their own, which take
//! turns, and are not synced: the worst that a gap does is that an event comes twice.

use std::{collections::HashSet, fs, io, path::PathBuf};

use sha2::{Digest as _, Sha256};

use crate::{Batch, Moment, Result, Store, StreamPosition, ledger::file, value::params};

/// Some 200,000 transactions.
const FILE_BYTES: u64 = 16 << 20;
/// A transaction takes three commits at least, so the database keeps no more than a file.
const COMMITS_KEPT: u64 = 600_000;

/// A run, a position in it, and the events that were taken by then.
type Line = (u64, u64, Vec<BridgedEvent>);

/// Stands for one event and one application service.
#[derive(Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct BridgedEvent(u64);

impl BridgedEvent {
    pub fn new(appservice: &str, event_id: &str) -> Self {
        let hash = Sha256::digest(format!("{appservice} {event_id}"));
        Self(u64::from_be_bytes(std::array::from_fn(|nth| hash[nth])))
    }
}

impl Store {
    /// For events whose transaction was saved, and has now been acknowledged. This blocks.
    pub fn note_as_bridged(&self, events: Vec<BridgedEvent>) -> io::Result<()> {
        let Moment { position, run } = self.moment(self.position());
        let line: Line = (run, position.0, events);
        if self.committer.ledger.get().is_some_and(|it| it.has_successors) {
            let mut batch = Batch::default();
            let sql = "INSERT INTO bridged_events VALUES (?1, ?2)";
            batch.push_at_position(sql, params![serde_json::to_string(&line)?]);
            let oldest = position.0.saturating_sub(COMMITS_KEPT);
            batch.push("DELETE FROM bridged_events WHERE position < ?1", params![oldest]);
            self.commit_blocking(batch).map_err(io::Error::other)?;
        }
        self.append_bridged(&[line])
    }

    /// Gives the ledger what was noted while other processes were active. This blocks.
    pub fn copy_notes_of_bridged_events(&self) -> io::Result<()> {
        let ledger = self.committer.ledger.get();
        let Some(since) = ledger.and_then(|it| it.lacks_bridged_since.lock().take()) else {
            return Ok(());
        };
        let sql = "SELECT line FROM bridged_events WHERE position > ?1";
        let lines: Vec<String> = self.values(sql, params![since]).map_err(io::Error::other)?;
        self.append_bridged(&Vec::from_iter(lines.iter().flat_map(|it| serde_json::from_str(it))))
    }

    fn append_bridged(&self, lines: &[Line]) -> io::Result<()> {
        let files = self.files_of_bridged_events().filter(|_| !lines.is_empty());
        let Some([newer, older]) = files else { return Ok(()) };
        match file::append(&newer, lines)?.metadata()?.len() < FILE_BYTES {
            true => Ok(()),
            false => fs::rename(newer, older),
        }
    }

    /// Those that were taken in a time which this database has lost.
    pub fn bridged_in_lost_time(&self) -> Result<HashSet<BridgedEvent>> {
        if self.time_since_restore()?.is_none() {
            return Ok(HashSet::new());
        }
        let files = self.files_of_bridged_events().into_iter().flatten();
        let lines = files.flat_map(|it| file::read::<Line>(&it).unwrap_or_default());
        let is_lost = |&(run, position, _): &Line| {
            !self.has_seen(Moment { position: StreamPosition(position), run })
        };
        Ok(lines.filter(is_lost).flat_map(|(.., events)| events).collect())
    }

    fn files_of_bridged_events(&self) -> Option<[PathBuf; 2]> {
        let ledger = self.committer.ledger.get()?;
        Some(["bridged", "bridged-earlier"].map(|extension| ledger.file.with_extension(extension)))
    }
}
