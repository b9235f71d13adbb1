//! Which of the events that backfill has yet to fetch are known to be ancestors of our join.
//!
//! The join boundary takes an event for old by its depth and timestamp, and a slow clock can make
//! a new event look so. Then we are owed it and its parents. So backfill goes on unasked until each
//! such branch has met the join's own ancestors.

use std::collections::BTreeSet;

use ruma::{EventId, OwnedEventId};
use serde::{Deserialize, Serialize};
use wade_graph::Pdu;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The join's ancestors in the frontier.
    next: BTreeSet<OwnedEventId>,
    /// Whether the ancestors are to be fetched unasked too.
    wants_all: bool,
}

impl Ancestry {
    pub(crate) fn including(ancestors: &[OwnedEventId]) -> Self {
        Self { next: ancestors.iter().cloned().collect(), wants_all: false }
    }

    /// Whether `event`, which is in the frontier, is known to be an ancestor.
    pub(crate) fn includes(&self, event: &Pdu) -> bool {
        self.next.contains(event.id())
    }

    pub(crate) fn includes_any(&self, frontier: &[OwnedEventId]) -> bool {
        frontier.iter().any(|id| self.next.contains(id))
    }

    /// For an event of which only the ID and the parents are known.
    pub(crate) fn pass_to(&mut self, id: &EventId, parents: &[OwnedEventId]) {
        if self.next.contains(id) {
            self.next.extend(parents.iter().cloned());
        }
    }

    /// Says whether it is new.
    pub(crate) fn add(&mut self, ancestor: &EventId) -> bool {
        self.next.insert(ancestor.to_owned())
    }

    pub(crate) fn keep_only(&mut self, frontier: &[OwnedEventId]) {
        self.next.retain(|id| frontier.contains(id));
    }

    pub(crate) fn want_all(&mut self) {
        self.wants_all = true;
    }

    /// Whether anything in `frontier` is to be fetched though no user asks for it.
    pub(crate) fn needs_more(&self, frontier: &[OwnedEventId]) -> bool {
        frontier.iter().any(|id| self.wants_all || !self.next.contains(id))
    }
}
