//! The stretch of history by which [disputes](crate::Disputes) are to be settled.

use std::collections::{BTreeSet, HashSet};

use wade_graph::{EventIndex, Graph};

/// Some events and their nearest ancestors.
#[derive(Clone, Default)]
pub struct DisputedPast {
    /// Those whose parents are among them too, the deepest first.
    pub(crate) passed: Vec<EventIndex>,
    /// The rest, by depth.
    pub(crate) edge: BTreeSet<(u64, EventIndex)>,
    seen: HashSet<EventIndex>,
}

impl DisputedPast {
    /// The events at which the walk has stopped. There are none once it has passed the room's creation.
    pub fn edge(&self) -> impl Iterator<Item = EventIndex> {
        self.edge.iter().map(|&(_, event)| event)
    }

    /// The depth of the deepest of them.
    pub fn depth(&self) -> u64 {
        self.edge.last().map_or(0, |&(depth, _)| depth)
    }

    pub fn passed(&self) -> usize {
        self.passed.len()
    }

    pub(crate) fn reach<G: Graph>(&mut self, graph: &G, event: EventIndex) -> Result<(), G::Error> {
        if self.seen.insert(event) {
            self.edge.insert((graph.event(event)?.depth(), event));
        }
        Ok(())
    }
}
