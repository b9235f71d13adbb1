//! Finding the events whose signatures must be checked again.

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, EventIndex, FullState, Graph, Pdu};

use crate::{Result, View};

impl View {
    /// The next few stored events, starting at `from`, that may bear `server`'s signature.
    pub fn signed_by(&self, server: &ServerName, from: EventIndex) -> Result<Vec<Arc<Event>>> {
        let found = self.cache.store.signed_by(self.cache.number, server, from)?;
        found.into_iter().map(|index| self.event(index)).collect()
    }

    /// The unlisted unproven events that `state` has, or has in its auth chain.
    pub(crate) fn unproven_behind(&self, state: FullState) -> Result<Vec<EventIndex>> {
        self.status.unproven.behind(self, state.state())
    }

    /// The pushed events that still wait for others.
    pub fn pending_events(&self) -> Result<Vec<Pdu>> {
        let pending = self.cache.store.pending(self.cache.number)?;
        Ok(pending.into_iter().map(|record| record.event.into_pdu()).collect())
    }
}
