//! Whether a peer that has restarted can lack any events of its own.

use ruma::{OwnedEventId, ServerName};
use wade_store::rooms::LogIndex;

use crate::{Result, View};

impl View {
    /// Whether the log, `from` that row on, surely has no event of `server` that comes after its `heads`.
    pub fn has_nothing_later_by(
        &self,
        server: &ServerName,
        heads: &[OwnedEventId],
        from: LogIndex,
    ) -> Result<bool> {
        Ok(match self.cache.caches.latest_rows.from(self.number(), server, from) {
            None => false,
            Some(None) => true,
            Some(Some(row)) => self.ids_from(row, 1)?.first().is_some_and(|id| heads.contains(id)),
        })
    }
}
