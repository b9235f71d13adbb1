//! Moving the horizon, and how an expired event is known if a peer brings it again.

use ruma::MilliSecondsSinceUnixEpoch;
use wade_graph::{EventHash, Graph, Pdu};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::Engine};

impl Engine {
    /// See [`crate::Room::expire_before`].
    pub(crate) fn expire_before(
        &mut self,
        row: LogIndex,
        received_before: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        let row = row.max(LogIndex::start_of(row.participation())).min(self.log.end());
        if self.join.is_partial() || self.reauth.is_under_way() || row <= self.horizon.shown_from {
            return Ok(());
        }
        self.horizon.shown_from = row;
        self.horizon.received_before = received_before.get().into();

        let last = row.min(self.log.end().previous());
        let checkpoint = LogIndex(last.0 - last.0 % self.cache().tuning.checkpoint_every);
        // A participation that ended under partial state has none.
        let Some(heads) = self.heads_before(checkpoint)? else {
            let start = LogIndex::start_of(row.participation());
            self.horizon.kept_from = self.horizon.kept_from.max(start);
            return Ok(());
        };
        self.horizon.kept_from = checkpoint;
        if checkpoint > self.log.start() {
            for head in heads.indexes() {
                let head = self.buffer.event(head)?;
                self.log.pass_join_boundary(&head, received_before);
            }
        }
        Ok(())
    }

    /// Whether `event` would be known for an old one by its own depth and time. Only such an event may
    /// leave the graph, since any other would be taken for news if it came again.
    pub(super) fn looks_old(&self, event: &Pdu) -> bool {
        self.log.join_boundary().is_after(event)
    }

    /// Whether an event that is not in the graph is as old as those that have left it. Depth and time
    /// are only claims, so the child of a head or of a row that we keep is never that old.
    pub(crate) fn has_expired(&mut self, event: &Pdu) -> Result<bool> {
        let kept_from = self.horizon.kept_from;
        if kept_from <= self.log.start()
            || !self.looks_old(event)
            || self.is_owed_redaction(event)?
        {
            return Ok(false);
        }
        for parent in event.prev_events() {
            let Some(hash) = EventHash::of(parent) else { continue };
            let Some((index, meta)) = self.buffer.find_meta_of(hash)? else { continue };
            // A parent that came late, or came again, may be in the log after its expired child.
            let came_in_order = !meta.below_join && !self.heads.behind().contains(&hash);
            if self.heads.contains(index) || came_in_order && meta.log_index >= Some(kept_from) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `event` redacts state whose content we still show. State never expires, so neither may that.
    pub(crate) fn is_owed_redaction(&mut self, event: &Pdu) -> Result<bool> {
        let Some(target) = self.state_redacted_by(event)? else { return Ok(false) };
        let cache = self.cache();
        Ok(cache.redacted_copy(&target).size() != target.size()
            && cache.redaction_of(&target)?.is_none())
    }
}
