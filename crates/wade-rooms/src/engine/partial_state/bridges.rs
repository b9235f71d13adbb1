//! A peer's word for the state across a gap holds only until the gap's own events turn up (ruling 3).

use std::collections::BTreeSet;

use ruma::ServerName;
use wade_graph::{Event, EventHash, EventIndex, Graph};

use crate::engine::{Engine, receive::authorize::AuthMode};
use crate::{NeededAs, Result};

/// How many bridges' parents are sought, the latest first. Some are gone for good.
const MOST_SOUGHT: usize = 64;

/// Each parent of an event that was placed by a told state, with that event. The edges of a join
/// are left out: their parents, if we ever place them, rest on a peer's word too.
pub(crate) type Bridges = BTreeSet<(EventHash, EventIndex)>;

impl Engine {
    /// `event` is about to be placed without its parents.
    pub(crate) fn bridge(&mut self, event: &Event) {
        self.record_skip(event);
        if !self.is_boundary_event(event) {
            let parents = event.prev_events().iter().filter_map(|id| EventHash::of(id));
            self.bridges.extend(parents.map(|parent| (parent, event.index)));
        }
    }

    /// The parents of `child` may be owed to us, and a server that only its state names may have
    /// them (journal/repair.md).
    pub(crate) fn seek_holes(&mut self, child: &Event, origin: &ServerName) -> Result<()> {
        if self.is_boundary_event(child) {
            return Ok(());
        }
        for parent in child.prev_events() {
            if self.buffer.find(parent)?.is_some() {
                self.request_parent(parent, child, origin)?;
            } else if self.pending.get(parent).is_none() {
                self.pending.seek(parent, self.request(NeededAs::Hole, child, origin), MOST_SOUGHT);
            }
        }
        Ok(())
    }

    pub(crate) fn resume_seeking_holes(&mut self) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridges.iter().map(|&(_, child)| child));
        for &child in children.iter().skip(children.len().saturating_sub(MOST_SOUGHT)) {
            let child = self.buffer.event(child)?;
            self.seek_holes(&child, child.sender().server_name())?;
        }
        Ok(())
    }

    /// Whether a child of `parent` was added to the graph without it.
    pub(crate) fn is_bridged(&self, parent: EventHash) -> bool {
        self.bridged_children(parent).next().is_some()
    }

    fn bridged_children(&self, parent: EventHash) -> impl Iterator<Item = EventIndex> {
        let range = self.bridges.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
        range.map(|&(_, child)| child)
    }

    pub(crate) fn check_bridges_from(&mut self, parent: EventHash) -> Result<()> {
        self.check_bridges(self.bridged_children(parent).collect())
    }

    /// For the end of a review, which passes such an event before it passes the parents.
    pub(crate) fn check_all_bridges(&mut self) -> Result<()> {
        self.check_bridges(self.bridges.iter().map(|&(_, child)| child).collect())
    }

    fn check_bridges(&mut self, children: BTreeSet<EventIndex>) -> Result<()> {
        for child in children {
            let event = self.buffer.event(child)?;
            if let Some(supplied_state) = self.buffer.meta(child)?.supplied_state
                && let Some(derived) = self.derive_now(AuthMode::Full, &event)?
                && supplied_state.digest(&self.buffer)? != derived.state.digest(&self.buffer)?
            {
                self.replace_supplied_state(child, supplied_state, derived.state)?;
            }
        }
        Ok(())
    }
}
