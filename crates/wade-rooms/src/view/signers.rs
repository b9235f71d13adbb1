//! Finding a server's events again when one of its keys is in doubt.

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, EventIndex, Graph, Pdu};

use crate::{Result, View};

impl View {
    /// The next few held events, starting at `from`, that may bear `server`'s signature.
    pub fn signed_by(&self, server: &ServerName, from: EventIndex) -> Result<Vec<Arc<Event>>> {
        let found = self.cache.store.signed_by(self.cache.number, server, from)?;
        found.into_iter().map(|index| self.event(index)).collect()
    }

    /// The pushed events that still wait for others.
    pub fn pending_events(&self) -> Result<Vec<Pdu>> {
        let pending = self.cache.store.pending(self.cache.number)?;
        Ok(pending.into_iter().map(|record| record.event.into_pdu()).collect())
    }
}
