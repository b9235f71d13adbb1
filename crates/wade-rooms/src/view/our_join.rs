//! Where an event stands in relation to [our join](crate::our_join), as of the last commit.

use wade_graph::{Event, EventIndex, Pdu, RoomState};
use wade_store::rooms::LogIndex;

use crate::{Descent, Result, View, our_join};

impl View {
    /// The event with which our present participation began.
    pub fn latest_join(&self) -> Result<Option<EventIndex>> {
        let mut events = self;
        our_join::join_of(&mut events, self.status.log_end.participation())
    }

    pub(super) fn row_of_join(&self) -> LogIndex {
        our_join::row_of_join(self.status.log_end, &self.status.horizon)
    }

    pub(super) fn state_at_start_of(&self, participation: u32) -> Result<Option<RoomState>> {
        our_join::state_at_start_of(self, participation)
    }

    pub(super) fn is_join_parent(&self, event: &Pdu) -> bool {
        our_join::is_join_parent(self.status.resync.as_ref(), event)
    }

    /// Whether only peers can know the state before `event`: it is a join of ours, or is older than one
    /// by either test, and has no parent with a state of our own.
    pub(super) fn has_only_a_told_state(&self, event: &Event) -> Result<bool> {
        let (boundary, resync) = (&self.status.join_boundary, self.status.resync.as_ref());
        let is_old = our_join::is_up_to_join(&self.meta(event.index)?, self.row_of_join())
            || our_join::is_boundary_event(boundary, resync, event);
        Ok(is_old && boundary.has_a_past() && self.own_states_of_parents(event)?.is_empty())
    }

    /// The depth and time of such an event are only claims, and must not cost that state an entry.
    pub(super) fn may_lead_to_state_at_join(&self, event: &Event) -> Result<bool> {
        let participation = self.status.log_end.participation();
        let row = self.meta(event.index)?.log_index;
        Ok(row.is_some_and(|row| row.participation() < participation)
            || our_join::gives_state_at_join(self, participation, event.index)? != Descent::No)
    }
}
