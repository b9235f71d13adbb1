//! The ancestors of a series of events, for a question that is asked of thousands of them.

use std::collections::{BinaryHeap, HashSet};

use roaring::RoaringBitmap;
use wade_graph::{Event, EventHash, EventIndex};
use wade_store::rooms::LogIndex;

use super::{StoredEvents, parents};
use crate::Result;

/// Each question walks on from where the last one ended, so no stretch is walked twice, and no way is
/// too long for good.
#[derive(Default)]
pub(crate) struct KnownAncestors {
    reached: RoaringBitmap,
    /// Those whose parents have not been looked at, by their rows.
    unvisited: BinaryHeap<(LogIndex, EventHash)>,
    /// Those that were not stored, and are looked for again when an event is added.
    missing: HashSet<EventHash>,
}

impl KnownAncestors {
    /// Adds `event` to the series.
    pub(crate) fn add(&mut self, mut events: impl StoredEvents, event: &Event) -> Result<()> {
        if self.reached.contains(event.index.0) {
            return Ok(());
        }
        let missing = std::mem::take(&mut self.missing);
        missing.into_iter().chain([event.hash()]).try_for_each(|it| self.reach(&mut events, it))
    }

    /// Whether stored events have been found to lead to `event`, which is in the log at `row`.
    pub(crate) fn include<E: StoredEvents>(
        &mut self,
        mut events: E,
        event: EventIndex,
        row: LogIndex,
    ) -> Result<bool> {
        let mut reads = 0..E::MOST_READ;
        // Parents come first in the log.
        while !self.reached.contains(event.0)
            && let Some(&(newest, hash)) = self.unvisited.peek()
            && newest > row
            && reads.next().is_some()
        {
            self.unvisited.pop();
            // It may have expired since it was reached.
            let Some(index) = events.index_of(hash)? else { continue };
            let (visited, _) = events.read(index)?;
            parents(&visited).try_for_each(|parent| self.reach(&mut events, parent))?;
        }
        Ok(self.reached.contains(event.0))
    }

    fn reach<E: StoredEvents>(&mut self, events: &mut E, hash: EventHash) -> Result<()> {
        match events.index_of(hash)? {
            Some(index) if self.reached.insert(index.0) => {
                let row = events.read(index)?.1.log_index;
                self.unvisited.push((row.unwrap_or(LogIndex::MAX), hash));
            }
            None if self.missing.len() < E::MOST_READ => _ = self.missing.insert(hash),
            _ => {}
        }
        Ok(())
    }
}
