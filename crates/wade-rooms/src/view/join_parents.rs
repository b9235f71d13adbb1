//! What the state at one of our joins says of that join's parent.

use wade_graph::{EventIndex, FullState, Graph};
use wade_store::rooms::LogIndex;

use crate::{Result, View};

impl View {
    /// The state before `event`, if that changes no state and is the sole parent of a join that began a
    /// participation. Synapse takes a join whose ancestors are lost only with that state.
    pub fn state_before_join_parent(&self, event: EventIndex) -> Result<Option<FullState>> {
        let parent = self.event(event)?;
        let participations = 0..=self.status.log_end.participation();
        for participation in participations.rev().take_while(|_| parent.state_key().is_none()) {
            let first = self.store().log_row(self.number(), LogIndex::start_of(participation))?;
            if let Some(join) = first.map(|row| row.event)
                && self.event(join)?.prev_events() == [parent.id()]
                && let Some(state) = self.meta(join)?.state_before().and_then(|it| it.full())
            {
                return Ok(Some(state));
            }
        }
        Ok(None)
    }
}
