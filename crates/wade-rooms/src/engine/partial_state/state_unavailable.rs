//! Getting past an edge whose state every peer denies (journal/252).
//!
//! That need not mean that the room has passed it by. Synapse tells no state at an event that it has
//! rejected, and no server does at one whose child it was told the state at.

use ruma::EventId;
use wade_graph::{AuthEvents, Event, Graph, Slot, State};

use super::Engine;
use crate::Result;

impl Engine {
    pub(crate) fn set_aside(&mut self, id: &EventId) -> Result<()> {
        let Some(index) = self.ledger.find(id)? else { return Ok(()) };
        let edge = self.ledger.event(index)?;
        // Once the join is settled, its parents are edges like any other.
        if self.is_guessed(index) && (self.is_join_settled() || !self.is_join_parent(&edge)) {
            self.close_edge(index, id);
        }
        if let Some(origin) = self.suspects.get(&index).cloned()
            && self.pending.get(id).is_some()
        {
            // Nothing need descend from a suspect, but the state before it follows from its parents'.
            self.want_parents(&edge, &origin)?;
        }
        self.cast_adrift(&edge)?;
        for (child, origin) in self.pending.children_of(id) {
            let held = self.ledger.find_standing(&child)?;
            if held.is_some_and(|(_, standing)| standing.told.is_none() && !standing.unsound) {
                self.pending.edges.insert(child, origin);
            }
        }
        Ok(())
    }

    /// Our user's `event` follows an edge that is set aside, and must not wait with it (ruling 5).
    /// `state` is that of all that is settled before it, and gives way once its parents are.
    pub(super) fn shore_up(&mut self, event: &Event, mut state: State) -> Result<()> {
        // The sender's join may lose among only some of the branches. A later ban is another matter.
        let slot = Slot::member(event.sender());
        if let Some(cited) = AuthEvents::load(&self.ledger, &event.auth)?.in_slot(slot)
            && let Some(membership) = cited.entry()
            && state.get(&self.ledger, slot)?.is_none_or(|entry| entry.event < cited.index)
        {
            state = state.with(&mut self.ledger, membership)?;
        }
        self.ledger.amend(event.index, |standing| standing.told = Some(state))?;
        self.anchors.insert(event.index);
        self.bridge(event);
        Ok(())
    }
}
