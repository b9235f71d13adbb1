//! Bridges: events that were added to the graph with a peer's state, because a parent was missing.
//!
//! That parent is still sought, and the peer-supplied state is used only until it turns up.

use std::{collections::BTreeSet, sync::Arc};

use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, Graph, Pdu};
use wade_store::rooms::LogIndex;

use crate::{
    NeededAs, Result,
    ancestry::{Descent, any_descends, parents},
    engine::{Engine, receive::authorize::AuthMode},
};

/// How many earlier bridges are searched for one that descends from a later one.
const MAX_TRACED: usize = 8;

/// Each parent of a bridge, with the bridge. Boundary events are left out, since the state at their
/// parents would rest on a peer's word too.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bridges(BTreeSet<(EventHash, EventIndex)>);

impl Engine {
    /// `event` is about to be added to the graph without its parents.
    pub(crate) fn bridge(&mut self, event: &Event) {
        self.record_skip(event);
        if !self.is_boundary_event(event) {
            self.bridges.0.extend(parents(event).map(|parent| (parent, event.index)));
        }
    }

    /// The parents of `child` may be owed to us, and a server that we know of only from its state
    /// may have them.
    pub(crate) fn seek_holes(&mut self, child: &Event, origin: &ServerName) -> Result<()> {
        if self.is_boundary_event(child) {
            return Ok(());
        }
        for parent in child.prev_events() {
            if self.buffer.find(parent)?.is_some() {
                self.request_parent(parent, child, origin)?;
            } else if self.pending.get(parent).is_none() {
                self.pending.seek(parent, self.request(NeededAs::Hole, child, origin));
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

    pub(crate) fn resume_seeking_holes(&mut self) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child));
        for child in children {
            let child = self.buffer.event(child)?;
            self.seek_holes(&child, &self.author_or_us(&child))?;
        }
        Ok(())
    }

    /// A new participation leaves the parents that are still missing to backfill.
    pub(crate) fn leave_holes_to_backfill(&mut self) -> Result<()> {
        for (parent, child) in std::mem::take(&mut self.bridges.0) {
            // One that is stored may still have been waiting for its own parents.
            if self
                .buffer
                .find_meta(&parent.event_id())?
                .is_none_or(|(_, it)| it.log_index.is_none())
            {
                self.widen_gap(&*self.buffer.event(child)?)?;
            }
        }
        Ok(())
    }

    /// `child` leaves the graph, so its parents are of no more use.
    pub(crate) fn forget_bridge(&mut self, child: &Event) {
        if self.outlived.contains_key(&child.index) {
            self.outlived.remove(&child.index);
        }
        for id in child.prev_events() {
            if let Some(parent) = EventHash::of(id)
                && self.bridges.0.contains(&(parent, child.index))
            {
                self.bridges.0.remove(&(parent, child.index));
                if !self.is_bridged(parent) {
                    self.pending.give_up_hole(id);
                }
            }
        }
    }

    /// Whether a child of `parent` was added to the graph without it.
    pub(crate) fn is_bridged(&self, parent: EventHash) -> bool {
        self.bridged_children(parent).next().is_some()
    }

    pub(crate) fn last_bridge(&self) -> Option<EventIndex> {
        self.bridges.0.iter().map(|&(_, child)| child).max()
    }

    /// Those of the `most` recent bridges that precede `row` in its participation, and still lack a parent.
    pub(crate) fn open_bridges_before(
        &mut self,
        row: LogIndex,
        most: usize,
    ) -> Result<Vec<Arc<Event>>> {
        let bridges = BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child));
        let (earlier, mut open) = (LogIndex::start_of(row.participation())..row, Vec::new());
        for &bridge in bridges.iter().rev().take(most) {
            let bridge = self.buffer.event(bridge)?;
            if self.buffer.meta(bridge.index)?.log_index.is_some_and(|it| earlier.contains(&it))
                && self.parents(AuthMode::Full, &bridge)?.is_none()
            {
                open.push(bridge);
            }
        }
        Ok(open)
    }

    /// The row of the first bridge that may still lack an ancestor. Those before it have all theirs,
    /// back to our join.
    pub(crate) fn first_row_after_a_gap(&mut self) -> Result<LogIndex> {
        let mut spans = BTreeSet::new();
        for (parent, child) in self.bridges.0.clone() {
            let filled = self.buffer.find_meta_of(parent)?.and_then(|(_, it)| it.log_index);
            let bridged = self.buffer.meta(child)?.log_index;
            spans.extend(bridged.map(|row| (row, filled.unwrap_or(LogIndex::MAX))));
        }
        // A gap may have been filled only with a further bridge.
        let earlier = |first, (bridged, filled)| if filled >= first { bridged } else { first };
        Ok(spans.into_iter().rev().fold(LogIndex::MAX, earlier))
    }

    fn bridged_children(&self, parent: EventHash) -> impl Iterator<Item = EventIndex> {
        let range = self.bridges.0.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
        range.map(|&(_, child)| child)
    }

    /// `parent` has just been added to the graph.
    pub(crate) fn check_bridges_from(&mut self, parent: &Event) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridged_children(parent.hash()));
        for &child in &children {
            if let Some(row) = self.first_row_to_follow(child)? {
                self.reconsider_ancestors(parent, row)?;
                // Until now we could not tell what a change of the levels in the gap descends from.
                if let Some(then) = self.buffer.log_row(row)?.and_then(|row| row.state.full()) {
                    let heads = self.heads.indexes().collect();
                    self.weigh_crossed_redactions(heads, then.state(), self.current.state())?;
                }
            }
        }
        self.check_bridges(children)
    }

    /// The row of `bridge`, or of an earlier bridge that has turned out to descend from it. A long gap
    /// can be bridged several times, from its far end backwards.
    fn first_row_to_follow(&mut self, bridge: EventIndex) -> Result<Option<LogIndex>> {
        let Some(own) = self.buffer.meta(bridge)?.log_index else { return Ok(None) };
        if !self.has_soft_failed_since(own) {
            return Ok(Some(own));
        }
        let mut earlier = BTreeSet::new();
        for other in BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child)) {
            let row = self.buffer.meta(other)?.log_index.filter(|&row| row < own);
            earlier.extend(row.map(|row| (row, other)));
        }
        let bridge = self.buffer.event(bridge)?;
        for &(row, other) in earlier.iter().skip(earlier.len().saturating_sub(MAX_TRACED)) {
            if any_descends(&mut self.buffer, [other], &bridge)? == Descent::Yes {
                return Ok(Some(row));
            }
        }
        Ok(Some(own))
    }

    /// For the end of a re-authorization, which passes such an event before it passes the parents.
    pub(crate) fn check_all_bridges(&mut self) -> Result<()> {
        self.check_bridges(self.bridges.0.iter().map(|&(_, child)| child).collect())
    }

    fn check_bridges(&mut self, children: BTreeSet<EventIndex>) -> Result<()> {
        for child in children {
            let event = self.buffer.event(child)?;
            self.restore_outlived_if_filled(&event)?;
            if self.buffer.meta(child)?.supplied_state.is_some()
                && let Some(derived) = self.derive_now(AuthMode::Full, &event)?
            {
                let known = self.known_from_parents(&event, derived.state)?;
                self.overrule_supplied_state(child, derived.state, known)?;
            }
        }
        Ok(())
    }
}
