//! How an expired event is known if a peer brings it again.

use wade_graph::{EventHash, Pdu};

use super::Judge;
use crate::Result;

impl Judge<'_> {
    /// Whether `event` would be known for an old one by its own depth and time. Only such an event may
    /// leave the graph, since any other would be taken for news if it came again.
    pub(crate) fn looks_old(&self, event: &Pdu) -> bool {
        self.base.log.join_boundary().is_after(event)
    }

    /// Whether an event that is not in the graph is as old as those that have left it. Depth and time
    /// are only claims, so the child of a head or of a row that we keep is never that old.
    pub(crate) fn has_expired(&mut self, event: &Pdu) -> Result<bool> {
        let kept_from = self.base.horizon.kept_from;
        if kept_from <= self.base.log.start()
            || !self.looks_old(event)
            || self.is_owed_redaction(event)?
        {
            return Ok(false);
        }
        for parent in event.prev_events() {
            let Some(hash) = EventHash::of(parent) else { continue };
            let Some((index, meta)) = self.base.buffer.find_meta_of(hash)? else { continue };
            // A parent that came late, or came again, may be in the log after its expired child.
            let came_in_order = !meta.below_join && !self.present.heads.behind().contains(&hash);
            if self.present.heads.contains(index)
                || came_in_order && meta.log_index >= Some(kept_from)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `event` redacts state whose content we still show. State never expires, so neither may that.
    pub(crate) fn is_owed_redaction(&mut self, event: &Pdu) -> Result<bool> {
        let Some(target) = self.base.state_redacted_by(event)? else { return Ok(false) };
        let cache = self.base.cache();
        Ok(cache.redacted_copy(&target).size() != target.size()
            && cache.redaction_of(&target)?.is_none())
    }
}
