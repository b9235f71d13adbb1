//! Auth chains and other sets of events too large to load one by one.

use std::ops::Range;

use roaring::RoaringBitmap;
use ruma::api::Direction;
use wade_graph::{EventHash, EventIndex, Slot};
use wade_store::rooms::{Display, LogIndex};

use crate::{Result, View};

const BULK: usize = 1024;

impl View {
    /// Everything that `events` cite as auth events, directly or not, in ascending order.
    pub fn auth_chain(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<impl Iterator<Item = EventIndex>> {
        let mut unvisited: RoaringBitmap = events.into_iter().map(|index| index.0).collect();
        let (mut visited, mut chain) = (RoaringBitmap::new(), RoaringBitmap::new());
        while !unvisited.is_empty() {
            let some: RoaringBitmap = unvisited.iter().rev().take(BULK).collect();
            unvisited -= &some;
            visited |= &some;
            let indexes: Vec<_> = some.iter().map(EventIndex).collect();
            let summaries = self.cache.store.summaries(self.cache.number, &indexes)?;
            for cited in summaries.into_iter().flat_map(|summary| summary.auth) {
                if chain.insert(cited.0) && !visited.contains(cited.0) {
                    unvisited.insert(cited.0);
                }
            }
        }
        Ok(chain.into_iter().map(EventIndex))
    }

    /// The member events that the events in `range` cite, found without parsing an event.
    pub fn cited_members(&self, mut range: Range<LogIndex>) -> Result<Vec<(Slot, EventIndex)>> {
        let (store, room) = (&self.cache.store, self.cache.number);
        let mut cited = RoaringBitmap::new();
        loop {
            let rows = store.log(room, range.clone(), Direction::Forward, Display::Hidden, BULK)?;
            let Some(last) = rows.last() else { break };
            range.start = last.log_index.next();
            let events: RoaringBitmap = rows.iter().map(|row| row.event.0).collect();
            let events = Vec::from_iter(events.iter().map(EventIndex));
            for summary in store.summaries(room, &events)? {
                cited.extend(summary.auth.iter().map(|index| index.0));
            }
        }
        let mut members = Vec::new();
        for event in cited.iter().map(EventIndex) {
            let slot = store.summary(room, event)?.slot;
            members.extend(slot.filter(Slot::is_member).map(|slot| (slot, event)));
        }
        Ok(members)
    }

    /// The hashes of any number of distinct events, in no particular order.
    pub fn hashes(&self, events: impl IntoIterator<Item = EventIndex>) -> Result<Vec<EventHash>> {
        let mut hashes = Vec::new();
        for some in Vec::from_iter(events).chunks(BULK) {
            hashes.extend(self.cache.store.hashes(self.cache.number, some)?);
        }
        Ok(hashes)
    }
}
