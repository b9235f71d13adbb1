//! Sets of events that are saved in pieces, for what is true of few events and is asked of all.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use wade_graph::EventIndex;
use wade_store::Batch;

use super::saved::{Part, Saved};
use crate::{Result, cache::ReadCache};

/// One record covers many events.
const EVENTS_PER_RECORD: u32 = 1024;
const RECORDS_KEPT: usize = 64;

/// Which events have been [set aside as coming from outside the room](super::heads::non_members).
///
/// An event keeps its mark when it comes to count. A mark says only that the event may never have
/// taken its parents' place among the heads.
pub(super) const OUTSIDE: &str = "outside";

/// The name of the saved field that has `event` if it is marked as [`OUTSIDE`].
pub(crate) fn outside_field(event: EventIndex) -> String {
    field(OUTSIDE, event)
}

fn field(name: &str, event: EventIndex) -> String {
    format!("{name} {}", event.0 / EVENTS_PER_RECORD)
}

pub(super) struct Flags {
    name: &'static str,
    records: BTreeMap<u32, Saved<BTreeSet<EventIndex>>>,
}

impl Flags {
    pub(super) fn named(name: &'static str) -> Self {
        Self { name, records: BTreeMap::new() }
    }

    pub(super) fn has(&mut self, cache: &ReadCache, event: EventIndex) -> Result<bool> {
        Ok(self.record(cache, event)?.contains(&event))
    }

    /// Reads a record for every thousand `events`.
    pub(super) fn within(
        &mut self,
        cache: &ReadCache,
        events: Range<EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        let mut marked = Vec::new();
        for record in events.start.0 / EVENTS_PER_RECORD..=events.end.0 / EVENTS_PER_RECORD {
            marked.extend(
                self.record(cache, EventIndex(record * EVENTS_PER_RECORD))?.range(events.clone()),
            );
        }
        Ok(marked)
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
        Ok(match self.records.entry(event.0 / EVENTS_PER_RECORD) {
            Entry::Occupied(record) => record.into_mut(),
            Entry::Vacant(place) => place.insert(Saved::load(cache, &field(self.name, event))?),
        })
    }
}

impl Part for Flags {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.records.values_mut().for_each(|record| record.save(cache, batch));
        while self.records.len() > RECORDS_KEPT {
            self.records.pop_first();
        }
    }
}
