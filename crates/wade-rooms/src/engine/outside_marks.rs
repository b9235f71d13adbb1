//! Which events have been [set aside as coming from outside the room](super::receive::outsiders).
//!
//! An event keeps its mark when it comes to count. A mark says only that the event may never have
//! taken its parents' place among the heads.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use wade_graph::EventIndex;
use wade_store::Batch;

use super::saved::{Part, Saved};
use crate::{Result, cache::ReadCache};

/// Few events have a mark, and every event's parents are looked up. So one record covers many.
const EVENTS_PER_RECORD: u32 = 1024;
const RECORDS_KEPT: usize = 64;

/// The name of the saved field that has `event` if it is marked.
pub(crate) fn outside_field(event: EventIndex) -> String {
    format!("outside {}", event.0 / EVENTS_PER_RECORD)
}

#[derive(Default)]
pub(super) struct OutsideMarks(BTreeMap<u32, Saved<BTreeSet<EventIndex>>>);

impl OutsideMarks {
    pub(super) fn has(&mut self, cache: &ReadCache, event: EventIndex) -> Result<bool> {
        Ok(self.record(cache, event)?.contains(&event))
    }

    pub(super) fn add(&mut self, cache: &ReadCache, event: EventIndex) -> Result<()> {
        self.record(cache, event)?.insert(event);
        Ok(())
    }

    /// Says whether there was a mark.
    pub(super) fn remove(&mut self, cache: &ReadCache, event: EventIndex) -> Result<bool> {
        // Asking first spares us saving a record that has not changed.
        Ok(self.has(cache, event)? && self.record(cache, event)?.remove(&event))
    }

    fn record(
        &mut self,
        cache: &ReadCache,
        event: EventIndex,
    ) -> Result<&mut Saved<BTreeSet<EventIndex>>> {
        Ok(match self.0.entry(event.0 / EVENTS_PER_RECORD) {
            Entry::Occupied(record) => record.into_mut(),
            Entry::Vacant(place) => place.insert(Saved::load(cache, &outside_field(event))?),
        })
    }
}

impl Part for OutsideMarks {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.0.values_mut().for_each(|record| record.save(cache, batch));
        while self.0.len() > RECORDS_KEPT {
            self.0.pop_first();
        }
    }
}
