//! A peer's word for the state across a gap holds only until the gap's own events turn up (ruling 3).

use std::collections::BTreeSet;

use ruma::ServerName;
use wade_graph::{Event, EventHash, EventIndex, Graph};

use super::{Engine, judge::World};
use crate::{Need, Result};

/// How many bridges' parents are sought, the latest first. Some are gone for good.
const MOST_SOUGHT: usize = 64;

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

    /// The parents of `child` may be owed to us, and a server that only its state names may have
    /// them (journal/300).
    pub(super) fn seek_holes(&mut self, child: &Event, origin: &ServerName) -> Result<()> {
        if self.is_edge(child) {
            return Ok(());
        }
        for parent in child.prev_events() {
            if self.ledger.find(parent)?.is_some() {
                self.want_parent(parent, child, origin)?;
            } else if self.pending.get(parent).is_none() {
                self.pending.seek(parent, self.want(Need::Hole, child, origin), MOST_SOUGHT);
            }
        }
        Ok(())
    }

    pub(super) fn resume_seeking_holes(&mut self) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridges.iter().map(|&(_, child)| child));
        for &child in children.iter().skip(children.len().saturating_sub(MOST_SOUGHT)) {
            let child = self.ledger.event(child)?;
            self.seek_holes(&child, child.sender().server_name())?;
        }
        Ok(())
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
