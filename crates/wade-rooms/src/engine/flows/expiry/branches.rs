//! Branches that come after their like have expired. The room follows none, but one may redact state, which
//! never expires. So its newest event is listed, for somebody to look behind (journal/withheld-state.md).

use std::sync::Arc;

use ruma::{OwnedEventId, OwnedServerName, ServerName};
use wade_graph::Pdu;

use crate::{Result, engine::Engine};

/// The list is saved whole. A server that gives more only loses its own oldest.
const MOST_FROM_A_SERVER: usize = 16;

/// The newest event of each, with the server that has given it. The oldest entry comes first.
pub(crate) type ExpiredBranches = Arc<Vec<(OwnedEventId, OwnedServerName)>>;

impl Engine {
    pub(crate) fn note_if_expired(&mut self, event: &Pdu, origin: &ServerName) -> Result<()> {
        if !self.judge().has_expired(event)?
            || !self.audience.outbox.destinations().contains(origin)
            || self.base.buffer.find_meta(event.id())?.is_some_and(|(_, it)| it.log_index.is_some())
            || self.expired_branches.iter().any(|(id, by)| id == event.id() && by == origin)
        {
            return Ok(());
        }
        let branches = Arc::make_mut(&mut self.expired_branches);
        branches.retain(|(id, by)| by != origin || !event.prev_events().contains(id));
        branches.push((event.id().to_owned(), origin.to_owned()));
        let mut theirs = (0..branches.len()).filter(|&nth| branches[nth].1 == origin);
        if let Some(oldest) = theirs.nth_back(MOST_FROM_A_SERVER) {
            branches.remove(oldest);
        }
        Ok(())
    }

    /// See [`crate::Room::mark_branch_searched`].
    pub(crate) fn mark_branch_searched(&mut self, branch: &(OwnedEventId, OwnedServerName)) {
        Arc::make_mut(&mut self.expired_branches).retain(|it| it != branch);
    }
}
