//! The hashes of a room's events, for a reader who needs most of them in no order.
//!
//! An event's record names others by their numbers, so it takes several hashes to bring one back. Read one
//! by one, those were half of what packing a snapshot cost (journal/what-the-state-costs.md).

use std::collections::HashMap;

use wade_graph::{EventHash, EventIndex};

use super::{
    RoomNumber,
    record::{garbled, gone},
};
use crate::{Result, Store, tables::Table};

/// As many as one row has.
const RUN: u32 = 16;
/// Half a million hashes, in 17 MB.
const MAX_RUNS: usize = 1 << 15;

/// Of one room. A hash never changes, so nothing here goes stale.
#[derive(Default)]
pub struct KnownHashes(HashMap<u32, Box<[Option<EventHash>; RUN as usize]>>);

impl KnownHashes {
    pub(super) fn hash(&self, event: EventIndex) -> Result<EventHash> {
        self.get(event).ok_or_else(gone)
    }

    fn get(&self, EventIndex(number): EventIndex) -> Option<EventHash> {
        self.0.get(&(number / RUN))?[(number % RUN) as usize]
    }

    /// Reads those of `events` that are not known, with their neighbours.
    pub(super) fn learn(
        &mut self,
        store: &Store,
        room: RoomNumber,
        events: impl Iterator<Item = EventIndex>,
    ) -> Result<()> {
        if self.0.len() > MAX_RUNS {
            self.0.clear();
        }
        let mut runs =
            Vec::from_iter(events.filter(|&it| self.get(it).is_none()).map(|it| it.0 / RUN));
        runs.sort_unstable();
        runs.dedup();
        let numbers = runs.into_iter().flat_map(|run| (0..RUN).map(move |nth| run * RUN + nth));
        for (number, hash) in store.records(Table::Hashes, room, numbers.map(u64::from))? {
            let (number, hash) = (number as u32, hash.try_into().map_err(|_| garbled())?);
            self.0.entry(number / RUN).or_default()[(number % RUN) as usize] =
                Some(EventHash(hash));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, tests::TestDatabase};

    #[test]
    fn an_event_that_came_after_its_neighbours_were_read_is_found() {
        let (database, room) = (TestDatabase::sqlite(), RoomNumber(1));
        let (store, mut known) = (database.open(), KnownHashes::default());
        for number in 0..40 {
            let (event, mut batch) = (EventIndex(number.into()), Batch::default());
            known.learn(&store, room, [event].into_iter()).unwrap();
            assert!(known.hash(event).is_err());

            batch.changes.put(Table::Hashes, room, number.into(), vec![number; 32]);
            store.commit_blocking(batch).unwrap();

            known.learn(&store, room, [event].into_iter()).unwrap();
            assert_eq!(known.hash(event).unwrap(), EventHash([number; 32]));
        }
    }
}
