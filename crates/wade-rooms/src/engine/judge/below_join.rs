//! Which events may be ancestors of our join. That must not depend on the order in which they come.

use wade_graph::Event;
use wade_store::rooms::LogIndex;

use super::Judge;
use crate::{Result, our_join::is_since_join};

impl Judge<'_> {
    /// Whether `event` may be an ancestor of our join, and so may have descendants that we will
    /// never see. Such an event is not a head, and counts only once a later event cites it.
    ///
    /// No clock enters this. So a server with a shallower join has every head that we have, and can
    /// [merge](crate::Room::merge_heads) those that we leave out. It is revised when a parent comes late,
    /// and in place of a merge that we may not send.
    pub(crate) fn is_below_join(&mut self, event: &Event) -> Result<bool> {
        if self.base.is_join_parent(event)
            || self.base.join.is_partial() && self.base.has_sealed_state(event.index)?
        {
            return Ok(true);
        } else if event.depth() >= self.base.log.join_boundary().depth {
            return Ok(false);
        }
        // Depth is only a claim. The child of a possible head is a possible head itself.
        let join = self.base.row_of_join();
        for parent in event.prev_events() {
            if let Some((index, parent)) = self.base.buffer.find_meta(parent)?
                && (is_since_join(&parent, join)
                    || self.present.heads.contains(index) && !parent.below_join)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a re-authorization that has come to `event`, and has met no descendant of it.
    pub(crate) fn revise_below_join(&mut self, event: &Event) -> Result<()> {
        if self.row_if_wrongly_below_join(event)?.is_some() {
            self.base.buffer.set_below_join(event.index, false)?;
        }
        Ok(())
    }

    pub(crate) fn row_if_wrongly_below_join(&mut self, event: &Event) -> Result<Option<LogIndex>> {
        let meta = self.base.buffer.meta(event.index)?;
        let is_wrong = meta.below_join
            && meta.log_index > Some(self.base.log.floor())
            && !self.is_below_join(event)?
            && !self.base.has_sealed_state(event.index)?;
        Ok(meta.log_index.filter(|_| is_wrong))
    }
}
