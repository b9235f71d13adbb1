//! Sets of events that are saved in pieces, for what is true of few events and is asked of all.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
};

use wade_graph::EventIndex;
use wade_store::Batch;

use super::saved::{Saved, impl_part};
use crate::{
    Result,
    cache::ReadCache,
    room_fields::{EVENTS_PER_RECORD, flags_field},
};

const RECORDS_KEPT: usize = 64;

pub(crate) struct Flags {
    name: &'static str,
    records: BTreeMap<u32, Saved<BTreeSet<EventIndex>>>,
}

impl Flags {
    pub(crate) fn named(name: &'static str) -> Self {
        Self { name, records: BTreeMap::new() }
    }

    pub(crate) fn has(&mut self, cache: &ReadCache, event: EventIndex) -> Result<bool> {
        Ok(self.record(cache, event)?.contains(&event))
    }

    /// Reads a record for every thousand `events`.
    pub(crate) fn within(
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

    pub(crate) fn add(&mut self, cache: &ReadCache, event: EventIndex) -> Result<()> {
        self.record(cache, event)?.insert(event);
        Ok(())
    }

    /// Says whether there was a mark.
    pub(crate) fn remove(&mut self, cache: &ReadCache, event: EventIndex) -> Result<bool> {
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
            Entry::Vacant(place) => {
                place.insert(Saved::load(cache, &flags_field(self.name, event))?)
            }
        })
    }
}

impl_part!(Flags { parts: [records], rest: [name], then: drop_oldest_records });

impl Flags {
    fn drop_oldest_records(&mut self, _: &ReadCache, _: &mut Batch) {
        while self.records.len() > RECORDS_KEPT {
            self.records.pop_first();
        }
    }
}
