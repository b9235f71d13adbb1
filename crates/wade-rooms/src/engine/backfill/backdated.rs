//! Old messages of a user who was banned before our join.
//!
//! The state before such a message allows it, and its sender can make one at any time. Soft failure
//! hides those that are pushed under full state, but not those that come earlier or as history. Only
//! an ancestor of our join is surely as old as it claims. So every other old message is noted as
//! *unanchored*, and is hidden once we know of the ban.

use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, RoomState, Slot, cites};

use crate::{Result, engine::Engine};

impl Engine {
    /// For an event that seems older than our join, is no known ancestor of it, and is about to get a row.
    pub(crate) fn note_unanchored(&mut self, event: &Event) -> Result<()> {
        // One that has a row may have been found to be an ancestor.
        if event.state_key().is_none() && self.row_of(event.index)?.is_none() {
            self.unanchored.add(&self.buffer.cache, event.index)?;
        }
        Ok(())
    }

    /// For an ancestor of a join of ours. Says whether it has been taken for backdated.
    pub(super) fn anchor(&mut self, event: EventIndex) -> Result<bool> {
        let was_backdated = self.is_backdated(event)?;
        self.unanchored.remove(&self.buffer.cache, event)?;
        Ok(was_backdated)
    }

    pub(crate) fn is_backdated(&mut self, event: EventIndex) -> Result<bool> {
        if !self.unanchored.has(&self.buffer.cache, event)? {
            return Ok(false);
        }
        let row = self.row_of(event)?.map_or(self.log.end(), |row| row.log_index);
        let at_join = self.state_at_start_of(row.participation())?;
        let Some(at_join) = at_join.filter(|it| !it.is_partial()).map(RoomState::known) else {
            return Ok(false);
        };
        let event = self.buffer.event(event)?;
        let slot = Slot::member(event.sender());
        let member = at_join.get(&self.buffer, slot)?;
        let Some(ban) = member.filter(|it| it.membership == Some(Membership::Ban)) else {
            return Ok(false);
        };
        // The ban may have been lifted on a branch that our join did not cite.
        let cited = AuthEvents::load(&self.buffer, &event.auth)?;
        match cited.in_slot(slot).and_then(|join| join.entry()) {
            Some(join) => Ok(!cites(&self.buffer, join, ban)?),
            None => Ok(true),
        }
    }
}
