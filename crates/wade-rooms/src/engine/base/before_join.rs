//! Where an event stands in relation to [our join](crate::our_join), as the writer sees it.

use wade_graph::{Event, EventIndex, Pdu, RoomState};
use wade_store::rooms::LogIndex;

use super::Base;
use crate::{Result, our_join};

impl Base {
    pub(crate) fn state_at_start_of(&mut self, participation: u32) -> Result<Option<RoomState>> {
        our_join::state_at_start_of(&mut self.buffer, participation)
    }

    /// The event with which our present participation began.
    pub(crate) fn latest_join(&mut self) -> Result<Option<EventIndex>> {
        let mut events = &mut self.buffer;
        our_join::join_of(&mut events, self.log.participation())
    }

    pub(crate) fn row_of_join(&self) -> LogIndex {
        our_join::row_of_join(self.log.end(), &self.horizon)
    }

    pub(crate) fn is_join_parent(&self, pdu: &Pdu) -> bool {
        our_join::is_join_parent(self.join.resync(), pdu)
    }

    /// Whether `event` is history by the way it came: our join or its offer names it, or it was stored before the join.
    pub(crate) fn came_as_history(&self, event: &Event) -> bool {
        // A message that was waiting when we joined again may still be news.
        let may_be_history = event.state_key().is_some() || self.is_boundary_event(event);
        self.is_join_parent(event)
            || self.log.join_boundary().ends_with(event.id()) && self.is_boundary_event(event)
            || may_be_history && self.join.partial.as_ref().is_some_and(|p| event.index < p.join)
    }

    pub(crate) fn is_boundary_event(&self, pdu: &Pdu) -> bool {
        our_join::is_boundary_event(&self.log.join_boundary(), self.join.resync(), pdu)
    }
}
