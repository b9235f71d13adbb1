//! What the graph itself says of which events came before our join.
//!
//! The [horizon](super::join_boundary) answers at once, by depths and clocks, and a wrong clock can make
//! it err either way. Backfill walks down from the join, deepest first, and so finds out (journal/210).

use std::collections::BTreeMap;

use ruma::OwnedEventId;
use serde::{Deserialize, Serialize};
use wade_graph::Pdu;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The join's ancestors in the frontier, each with the depth of the child that led to it.
    next: BTreeMap<OwnedEventId, u64>,
    /// The depth of the shallowest event that was taken for news, and might be an ancestor.
    to_reach: Option<u64>,
}

impl Ancestry {
    pub(crate) fn of(join: &Pdu) -> Self {
        let mut ancestry = Self::default();
        ancestry.add_parents(join);
        ancestry
    }

    /// Gives those of its parents that this shows to be ancestors.
    pub(crate) fn pass<'a>(&mut self, event: &'a Pdu) -> Vec<&'a OwnedEventId> {
        if self.next.contains_key(event.id()) { self.add_parents(event) } else { Vec::new() }
    }

    fn add_parents<'a>(&mut self, child: &'a Pdu) -> Vec<&'a OwnedEventId> {
        let parents = child.prev_events().iter();
        parents.filter(|&id| self.next.insert(id.clone(), child.depth()).is_none()).collect()
    }

    pub(crate) fn keep_only(&mut self, frontier: &[OwnedEventId]) {
        self.next.retain(|id, _| frontier.contains(id));
    }

    pub(crate) fn will_reach(&self, event: &Pdu) -> bool {
        self.to_reach.is_some_and(|depth| depth <= event.depth())
    }

    pub(crate) fn reach(&mut self, event: &Pdu) {
        self.to_reach = Some(event.depth());
    }

    pub(crate) fn reach_all(&mut self) {
        self.to_reach = Some(0);
    }

    /// Whether an edge's branch has yet to meet the join's, or news may yet prove an ancestor.
    pub(crate) fn leaves_doubt(&self, frontier: &[OwnedEventId]) -> bool {
        frontier.iter().any(|id| match self.next.get(id) {
            Some(&child) => self.to_reach.is_some_and(|depth| depth < child),
            None => true,
        })
    }
}
