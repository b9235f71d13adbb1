//! The events before which the state is a peer's word, and where to check many of them at once.

use std::{collections::HashMap, sync::Arc};

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Result, View,
    engine::{ANCHORS_NOTE, Anchors},
};

/// The heads that a join leaves uncited are merged within seconds, even at hundreds a second.
const ROWS_TO_SEARCH: usize = 8192;

/// An event whose state is derived from those of some anchors. A server that agrees with us about
/// it has nothing to tell us about them that would change the room's state.
#[derive(Debug)]
pub struct Confluence {
    pub event: Arc<Event>,
    /// Oldest first.
    pub anchors: Vec<Arc<Event>>,
}

impl View {
    /// The most anchors that [`Self::confluence`] looks at.
    pub const MAX_CONFLUENT: usize = u64::BITS as usize;

    /// The events of this stay before which the state is a peer's word. Every other state is
    /// derived from theirs. The oldest come first and should be compared first: a lie about one
    /// can make us reject events that the true state at a later one has.
    pub fn anchors(&self) -> Result<Vec<Arc<Event>>> {
        let anchors = self.archive.store.room_note::<Anchors>(self.archive.number, ANCHORS_NOTE)?;
        self.oldest_first(anchors.into_iter().flatten())
    }

    /// The first event that clients are shown which descends from as many of `anchors` as any does.
    /// Failing that it is the oldest of them, alone. `None` only if there are none.
    pub fn confluence(&self, anchors: &[EventIndex]) -> Result<Option<Confluence>> {
        let anchors = self.oldest_first(anchors.iter().copied().take(Self::MAX_CONFLUENT))?;
        let Some(oldest) = anchors.first() else { return Ok(None) };
        // For each event, a bit for each anchor behind it.
        let mut behind = HashMap::new();
        let mut start = self.status.log_end;
        for (bit, anchor) in anchors.iter().enumerate() {
            behind.insert(anchor.id().to_owned(), 1_u64 << bit);
            // A parent of the join has its row after the join's.
            let place = self.standing(anchor.index)?.place;
            let place = place.filter(|_| anchor.depth() >= self.status.horizon.depth);
            start = start.min(place.unwrap_or(LogIndex::start_of(self.status.log_end.stay())));
        }

        let (mut best, mut best_bits) = (oldest.clone(), 1_u64);
        let (rest, all) = (start..self.status.log_end, Display::Hidden);
        let (store, room) = (&self.archive.store, self.archive.number);
        for row in store.log(room, rest, Direction::Forward, all, ROWS_TO_SEARCH)? {
            if best_bits.count_ones() as usize == anchors.len() {
                break;
            }
            let (event, standing) = (self.event(row.event)?, self.standing(row.event)?);
            if standing.told.is_some() || standing.settled.is_none() {
                continue;
            }
            let parents = event.prev_events().iter().filter_map(|parent| behind.get(parent));
            let bits = parents.fold(0, |bits, more| bits | more);
            behind.insert(event.id().to_owned(), bits);
            if row.display != Display::Hidden && bits.count_ones() > best_bits.count_ones() {
                (best, best_bits) = (event, bits);
            }
        }
        let anchors = anchors.into_iter().enumerate().filter(|(bit, _)| best_bits >> bit & 1 == 1);
        Ok(Some(Confluence { event: best, anchors: anchors.map(|(_, anchor)| anchor).collect() }))
    }

    fn oldest_first(&self, events: impl Iterator<Item = EventIndex>) -> Result<Vec<Arc<Event>>> {
        let mut events = events.map(|index| self.event(index)).collect::<Result<Vec<_>>>()?;
        events.sort_by_key(|event| event.depth());
        Ok(events)
    }
}
