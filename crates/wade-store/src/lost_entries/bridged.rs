//! Which events application services have taken, so that none gets one again that comes back after a restore.
//!
//! A busy bridge would swamp the ledger's other entries. So these have two files of their own, which take
//! turns, and are not synced: the worst that a gap does is that an event comes twice.

use std::{collections::HashSet, fs, io, path::PathBuf};

use sha2::{Digest as _, Sha256};

use crate::{Moment, Result, Store, StreamPosition, ledger::file};

/// Some 200,000 transactions.
const FILE_BYTES: u64 = 16 << 20;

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
        let Some([newer, older]) = self.files_of_bridged_events() else { return Ok(()) };
        let Moment { position, run } = self.moment(self.position());
        let line: Line = (run, position.0, events);
        match file::append(&newer, &[line])?.metadata()?.len() < FILE_BYTES {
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
