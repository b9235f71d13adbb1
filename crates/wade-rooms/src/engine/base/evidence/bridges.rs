//! The list of [bridges](crate::engine::told::bridges), and the search for the parents that they passed over.

use std::collections::BTreeSet;

use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, Graph, Pdu};
use wade_store::rooms::LogIndex;

use crate::{
    NeededAs, Result,
    ancestry::parents,
    engine::base::{Base, piecewise::Collection},
};

/// The ancestors that each bridge was added without, each with the bridge.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bridges(pub(crate) BTreeSet<(EventHash, EventIndex)>);

impl Collection for Bridges {
    type Item = (EventHash, EventIndex);

    fn put(&mut self, item: Self::Item) -> bool {
        self.0.put(item)
    }

    fn into_items(self) -> impl Iterator<Item = Self::Item> {
        self.0.into_items()
    }
}

impl Base {
    pub(crate) fn is_bridge_over(&self, child: EventIndex, parent: EventHash) -> bool {
        self.evidence.bridges.0.contains(&(parent, child))
    }

    pub(crate) fn is_bridge(&self, event: &Event) -> bool {
        parents(event).any(|parent| self.is_bridge_over(event.index, parent))
    }

    /// The ancestors that `child` was added without.
    pub(crate) fn bridged_by(&self, child: &Event) -> BTreeSet<EventHash> {
        let (mut unvisited, mut found) = (Vec::from_iter(parents(child)), BTreeSet::new());
        while let Some(next) = unvisited.pop() {
            if self.is_bridge_over(child.index, next) && found.insert(next) {
                unvisited.extend(self.buffer.passed_through.get(&next).into_iter().flatten());
            }
        }
        found
    }

    /// The parents of `child` may be owed to us, and a server that we know of only from its state
    /// may have them.
    pub(crate) fn seek_holes(&mut self, child: &Event, origin: &ServerName) -> Result<()> {
        for parent in self.bridged_by(child).iter().map(EventHash::event_id) {
            if self.buffer.find(&parent)?.is_some() {
                self.request_parent(&parent, child, origin)?;
            } else if self.pending.get(&parent).is_none() {
                self.pending.seek(&parent, self.request(NeededAs::Hole, child, origin));
            }
        }
        Ok(())
    }

    /// A hole is closed only when `parent` is in the graph. Its child is not pending, and so would
    /// not notice that it has been stored as an outlier, or has had to make way.
    pub(crate) fn seek_if_bridged(&mut self, parent: &Pdu) -> Result<()> {
        let child = self.bridged_children(parent.hash()).next();
        let Some(child) = child.filter(|_| self.pending.get(parent.id()).is_none()) else {
            return Ok(());
        };
        let child = self.buffer.event(child)?;
        self.seek_holes(&child, &self.author_or_us(&child))
    }

    /// Whether a child of `parent` was added to the graph without it.
    pub(crate) fn is_bridged(&self, parent: EventHash) -> bool {
        self.bridged_children(parent).next().is_some()
    }

    /// The row of the first bridge that may still lack an ancestor. Those before it have all theirs,
    /// back to our join.
    pub(crate) fn first_row_after_a_gap(&mut self) -> Result<LogIndex> {
        let mut spans = BTreeSet::new();
        for (parent, child) in self.evidence.bridges.0.clone() {
            let filled = self.buffer.find_meta_of(parent)?.and_then(|(_, it)| it.log_index);
            let bridged = self.buffer.meta(child)?.log_index;
            spans.extend(bridged.map(|row| (row, filled.unwrap_or(LogIndex::MAX))));
        }
        // A gap may have been filled only with a further bridge.
        let earlier = |first, (bridged, filled)| if filled >= first { bridged } else { first };
        Ok(spans.into_iter().rev().fold(LogIndex::MAX, earlier))
    }

    pub(crate) fn has_bridges(&self) -> bool {
        !self.evidence.bridges.0.is_empty()
    }

    pub(crate) fn has_a_bridge_after(&mut self, row: LogIndex) -> Result<bool> {
        // The list is in the order of hashes, so where there are many such bridges one is soon met.
        for &(_, child) in &self.evidence.bridges.0 {
            if self.buffer.meta(child)?.log_index > Some(row) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn bridged_children(&self, parent: EventHash) -> impl Iterator<Item = EventIndex> {
        let range =
            self.evidence.bridges.0.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
        range.map(|&(_, child)| child)
    }
}
