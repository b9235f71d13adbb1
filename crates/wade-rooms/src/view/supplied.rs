//! The events before which the state is a peer's word, and where to check many of them at once.

use std::{collections::HashMap, sync::Arc};

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Result, View,
    engine::{SUPPLIED_FIELD, SuppliedAt},
};

/// The heads that a join leaves uncited are merged within seconds, even at hundreds a second.
const ROWS_TO_SEARCH: usize = 8192;

/// An event whose state derives from some peer-supplied states. If a server agrees with us about it,
/// no difference in those states could change the room's.
#[derive(Debug)]
pub struct CommonDescendant {
    pub event: Arc<Event>,
    /// Oldest first.
    pub supplied: Vec<Arc<Event>>,
}

impl View {
    /// The most peer-supplied states that [`Self::common_descendant`] looks at.
    pub const MAX_ANCESTORS: usize = u64::BITS as usize;

    /// The events before which a peer supplied the state. Every other state is
    /// derived from theirs. The oldest come first and should be compared first: a lie about one can
    /// make us reject events that the true state at a later one has.
    pub fn events_with_supplied_state(&self) -> Result<Vec<Arc<Event>>> {
        let supplied =
            self.cache.store.room_field::<SuppliedAt>(self.cache.number, SUPPLIED_FIELD)?;
        self.oldest_first(supplied.into_iter().flatten())
    }

    /// The first event that clients are shown which descends from as many of `supplied` as any does.
    /// Failing that it is the oldest of them, alone. `None` only if there are none.
    pub fn common_descendant(&self, supplied: &[EventIndex]) -> Result<Option<CommonDescendant>> {
        let supplied = self.oldest_first(supplied.iter().copied().take(Self::MAX_ANCESTORS))?;
        let Some(oldest) = supplied.first() else { return Ok(None) };
        // For each event, a bit for each peer-supplied state behind it.
        let mut behind = HashMap::new();
        let mut start = self.status.log_end;
        let join = LogIndex::start_of(start.participation());
        for (bit, supplied_at) in supplied.iter().enumerate() {
            behind.insert(supplied_at.id().to_owned(), 1_u64 << bit);
            // A parent of the join has its row after the join's.
            let log_index = self.meta(supplied_at.index)?.log_index;
            let log_index =
                log_index.filter(|_| supplied_at.depth() >= self.status.join_boundary.depth);
            start = start.min(log_index.unwrap_or(join));
        }

        let (mut best, mut best_bits) = (oldest.clone(), 1_u64);
        let (rest, all) = (start..self.status.log_end, Display::Hidden);
        let (store, room) = (&self.cache.store, self.cache.number);
        for row in store.log(room, rest, Direction::Forward, all, ROWS_TO_SEARCH)? {
            if best_bits.count_ones() as usize == supplied.len() {
                break;
            }
            let (event, meta) = (self.event(row.event)?, self.meta(row.event)?);
            if meta.supplied_state.is_some() || meta.under_full_state.is_none() {
                continue;
            }
            let parents = event.prev_events().iter().filter_map(|parent| behind.get(parent));
            let bits = parents.fold(0, |bits, more| bits | more);
            behind.insert(event.id().to_owned(), bits);
            if row.display != Display::Hidden && bits.count_ones() > best_bits.count_ones() {
                (best, best_bits) = (event, bits);
            }
        }
        let supplied =
            supplied.into_iter().enumerate().filter(|(bit, _)| best_bits >> bit & 1 == 1);
        Ok(Some(CommonDescendant {
            event: best,
            supplied: supplied.map(|(_, supplied_at)| supplied_at).collect(),
        }))
    }

    fn oldest_first(&self, events: impl Iterator<Item = EventIndex>) -> Result<Vec<Arc<Event>>> {
        let mut events = events.map(|index| self.event(index)).collect::<Result<Vec<_>>>()?;
        events.sort_by_key(|event| event.depth());
        Ok(events)
    }
}
