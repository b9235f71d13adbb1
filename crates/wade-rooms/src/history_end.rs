//! Where history ends for a newcomer: at its resident's offer (ruling 34, journal/the-first-screen.md).
//!
//! Depth and date cannot tell what a room had said before our join from what was still on its way. So the
//! offer names the newest events of history. Nothing that comes later belongs among those, and the first
//! screen need not wait for it.

use std::collections::BTreeSet;

use ruma::{EventId, OwnedEventId};
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, Pdu};

/// The deepest events that a resident had when it made its offer. It is the resident's word, and decides
/// only what is fetched and where it is shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEnd {
    pub events: Vec<OwnedEventId>,
    /// Those of `events` that neither the join nor another of them cites.
    pub side_heads: Vec<OwnedEventId>,
    /// No other event of history is deeper.
    pub rest_depth: u64,
}

impl HistoryEnd {
    pub const MOST_EVENTS: usize = 48;
    /// See [`crate::Room::note_news`]. Any more go by their depths and dates.
    pub const MOST_NEWS: usize = 512;

    /// `None` unless it could be true of a join at `depth`. With too small a `rest_depth`, we would take a
    /// long stretch of history for news, and fetch it all.
    pub fn if_plausible(self, depth: u64) -> Option<Self> {
        let is_plausible = self.events.len() <= Self::MOST_EVENTS
            && self.side_heads.len() <= self.events.len()
            && self.side_heads.iter().all(|head| self.lists(head))
            && self.rest_depth < depth
            && depth - self.rest_depth <= 2 * Self::MOST_EVENTS as u64;
        is_plausible.then_some(self)
    }

    pub fn lists(&self, event: &EventId) -> bool {
        self.events.iter().any(|id| id == event)
    }
}

/// All that a resident has said of the events around our join.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ResidentsWord {
    pub(crate) end: HistoryEnd,
    /// These reached it after its offer, though they are as shallow as history.
    pub(crate) news: BTreeSet<EventHash>,
}

impl ResidentsWord {
    /// For an event that is shallower than our join. `None` if only its date can tell.
    pub(crate) fn is_history(&self, event: &Pdu) -> Option<bool> {
        if self.end.lists(event.id()) {
            Some(true)
        } else if event.depth() > self.end.rest_depth || self.news.contains(&event.hash()) {
            Some(false)
        } else {
            None
        }
    }
}
