//! A peer's word for the state across a gap holds only until the gap's own events turn up (ruling 3).

use std::collections::BTreeSet;

use wade_graph::{Event, EventHash, EventIndex, Graph};

use super::{Engine, judge::World};
use crate::Result;

/// Each parent of an event that was placed by a told state, with that event. The edges of a join
/// are left out: their parents, if we ever place them, rest on a peer's word too.
pub(super) type Bridges = BTreeSet<(EventHash, EventIndex)>;

impl Engine {
    /// `event` is about to be placed without its parents.
    pub(super) fn bridge(&mut self, event: &Event) {
        self.note_leap(event);
        if !self.is_edge(event) {
            let parents = event.prev_events().iter().filter_map(|id| EventHash::of(id));
            self.bridges.extend(parents.map(|parent| (parent, event.index)));
        }
    }

    pub(super) fn check_bridges_from(&mut self, parent: EventHash) -> Result<()> {
        let range = self.bridges.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
        let children = range.map(|&(_, child)| child).collect();
        self.check_bridges(children)
    }

    /// For the end of a review, which passes such an event before it passes the parents.
    pub(super) fn check_all_bridges(&mut self) -> Result<()> {
        self.check_bridges(self.bridges.iter().map(|&(_, child)| child).collect())
    }

    fn check_bridges(&mut self, children: BTreeSet<EventIndex>) -> Result<()> {
        for child in children {
            let event = self.ledger.event(child)?;
            if let Some(told) = self.ledger.standing(child)?.told
                && let Some(derived) = self.derive_now(World::Settled, &event)?
                && told.digest(&self.ledger)? != derived.state.digest(&self.ledger)?
            {
                self.retell(child, told, derived.state)?;
            }
        }
        Ok(())
    }
}
