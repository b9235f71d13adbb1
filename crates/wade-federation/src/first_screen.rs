//! Working out [where history ends](HistoryEnd), as a Wade resident does and as we do for a plain one.

use std::collections::BTreeSet;

use ruma::OwnedEventId;
use wade_graph::{GREATEST_DEPTH, Pdu};
use wade_protocol::feed::SCREEN;
use wade_rooms::{HistoryEnd, Link, is_dummy};

/// A client fills its screen with messages, and a few may prove not to be for this user's eyes.
const MESSAGES: usize = SCREEN + 2;

/// Whether a screen that has these `events` needs another.
pub(crate) fn are_too_few<'a>(events: impl ExactSizeIterator<Item = &'a Pdu>) -> bool {
    events.len() < HistoryEnd::MOST_EVENTS
        && events.filter(|it| it.state_key().is_none() && !is_dummy(it)).count() < MESSAGES
}

/// The deepest events behind some `heads`, among which are the `parents` of a join at `depth`.
pub(crate) struct Screen<'a> {
    pub(crate) events: Vec<Link>,
    pub(crate) heads: &'a [OwnedEventId],
    pub(crate) parents: &'a [OwnedEventId],
    pub(crate) depth: u64,
}

impl Screen<'_> {
    /// The events with which the rest of history ends.
    pub(crate) fn rest(&self) -> BTreeSet<OwnedEventId> {
        let rest = self.cited().chain(self.heads);
        rest.filter(|&id| self.events.iter().all(|event| event.id != *id)).cloned().collect()
    }

    /// Takes the greatest depth in the [rest](Self::rest). `None` if depths say nothing here.
    pub(crate) fn end(&self, rest_depth: u64) -> Option<HistoryEnd> {
        let events = Vec::from_iter(self.events.iter().map(|event| event.id.clone()));
        let cited = BTreeSet::from_iter(self.cited());
        let side_heads = events.iter().filter(|id| !cited.contains(id)).cloned().collect();
        let is_in_order = |event: &Link| (rest_depth..self.depth).contains(&event.depth);
        let is_usable = self.depth < GREATEST_DEPTH && self.events.iter().all(is_in_order);
        HistoryEnd { events, side_heads, rest_depth }.if_plausible(self.depth).filter(|_| is_usable)
    }

    fn cited(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.events.iter().flat_map(|event| &event.parents).chain(self.parents)
    }
}
