//! Which events may be ancestors of our join. That must not depend on the order in which they come.

use wade_graph::{Event, Graph};
use wade_store::rooms::LogIndex;

use crate::{Result, engine::Engine};

impl Engine {
    /// Whether `event` may be an ancestor of our join, and so may have descendants that we will
    /// never see. Such an event is not a head, and counts only once a later event cites it.
    ///
    /// No clock enters this. So a server with a shallower join has every head that we have, and can
    /// [merge](crate::Room::merge_heads) those that we leave out. It is revised when a parent comes late,
    /// and in place of a merge that we may not send.
    pub(super) fn is_below_join(&mut self, event: &Event) -> Result<bool> {
        if self.is_join_parent(event)
            || self.join.is_partial() && self.has_sealed_state(event.index)?
        {
            return Ok(true);
        } else if event.depth() >= self.log.join_boundary().depth {
            return Ok(false);
        }
        // Depth is only a claim. The child of a possible head is a possible head itself.
        let join = self.log.start().max(self.horizon.kept_from);
        for parent in event.prev_events() {
            if let Some((index, parent)) = self.buffer.find_meta(parent)?
                && (parent.log_index.is_some_and(|row| row >= join) || self.heads.contains(index))
                && !parent.below_join
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has a re-authorization count the children that were below our join only for want of `parent`, and
    /// their descendants.
    pub(super) fn reconsider_children_below_join(&mut self, parent: &Event) -> Result<()> {
        for child in self.supplied_children_of(parent) {
            let child = self.buffer.event(child)?;
            // Partial state ends with one anyway.
            if !self.heads.behind().contains(&child.hash())
                && self.buffer.meta(child.index)?.under_full_state.is_some()
                && let Some(row) = self.row_if_wrongly_below_join(&child)?
            {
                self.reauthorize_from(row);
            }
        }
        Ok(())
    }

    /// For a re-authorization that has come to `event`, and has met no descendant of it.
    pub(crate) fn revise_below_join(&mut self, event: &Event) -> Result<()> {
        if self.row_if_wrongly_below_join(event)?.is_some() {
            self.buffer.amend(event.index, |meta| meta.below_join = false)?;
        }
        Ok(())
    }

    fn row_if_wrongly_below_join(&mut self, event: &Event) -> Result<Option<LogIndex>> {
        let meta = self.buffer.meta(event.index)?;
        let is_wrong = meta.below_join
            && meta.log_index > Some(self.log.floor())
            && !self.is_below_join(event)?
            && !self.has_sealed_state(event.index)?;
        Ok(meta.log_index.filter(|_| is_wrong))
    }
}
