//! Asking the peers for the state before an event that already has its row.

use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::{Display, LogIndex, LogRow, Provisional};

use super::Backfill;
use crate::{NeededAs, Result, engine::base::AuthMode};

impl Backfill<'_> {
    /// See [`crate::Room::seek_state_before`].
    pub(crate) fn seek_state_before(&mut self, index: EventIndex) -> Result<()> {
        let (event, us) = (self.base.buffer.event(index)?, self.base.identity.server_name.clone());
        if self.base.join.is_partial()
            || self.base.pending.get(event.id()).is_some()
            || self.base.buffer.meta(index)?.under_full_state.is_some()
            || self.base.evidence.unproven.contains(index)
            || !self.base.pending.may_seek_an_old_state()
        {
            return Ok(());
        }
        let Some(stored) = self.base.stored_as_received(index)? else { return Ok(()) };
        self.base.pending.add_tip(stored, &us, NeededAs::Parent);
        // Its author's quota may be full. The peer will be found to lack it again.
        if self.base.pending.get(event.id()).is_some() {
            self.base.pending.put_behind(event.id(), 0);
            let author = self.base.author_or_us(&event);
            self.judge().follow_parents(&event, &author)?;
        }
        Ok(())
    }

    /// Has a peer asked for the state before `event`, if a participation that ended under partial
    /// state only assumed it. The states of all else in that participation follow from those.
    pub(super) fn ask_for_assumed_state(&mut self, event: &Event, row: LogIndex) -> Result<()> {
        let meta = self.base.buffer.meta(event.index)?;
        if let Some(Provisional { join, .. }) = meta.provisional
            && meta.supplied_state.is_none()
            && meta.log_index == Some(row)
            && (event.index == join || self.may_have_come_before_a_parent(event, join, row)?)
        {
            self.base.supplied.wanted.insert(event.index);
            self.ask_for_state_before(event);
        }
        Ok(())
    }

    /// If the partial state in an earlier `row` forbids its `event`, that may have evaded a ban. Only
    /// that participation's full state can tell, since the ban may be forged (ruling 25).
    pub(super) fn ask_for_state_if_evaded(&mut self, event: &Event, row: LogRow) -> Result<()> {
        if let Some(Provisional { join, .. }) = self.base.buffer.meta(event.index)?.provisional
            && row.display != Display::Hidden
            && self.base.buffer.meta(join)?.under_full_state.is_none()
            && self.timeline().is_untested(event, row)?
            && let mode = (AuthMode::Provisional { join })
            && self.judge().check_at(mode, event, &event.auth, row.state.known())?.is_err()
        {
            let start = LogIndex::start_of(row.log_index.participation());
            self.ask_for_assumed_state(&*self.base.buffer.event(join)?, start)?;
        }
        Ok(())
    }

    /// Re-authorization goes through the log once, and so finds no state for such an event. A parent
    /// that was shown as history first keeps that row, which does not say when it entered the graph.
    fn may_have_come_before_a_parent(
        &mut self,
        event: &Event,
        join: EventIndex,
        row: LogIndex,
    ) -> Result<bool> {
        let earlier = LogIndex::start_of(row.participation())..row;
        for parent in event.prev_events() {
            let Some((_, meta)) = self.base.buffer.find_meta(parent)? else { return Ok(true) };
            let is_in_graph = AuthMode::Provisional { join }.auth_result(&meta).is_some();
            if !is_in_graph || meta.log_index.is_some_and(|it| !earlier.contains(&it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn ask_for_state_before(&mut self, event: &Event) {
        let origin = self.base.author_or_us(event);
        self.base.pending.boundary_events.insert(event.id().to_owned(), origin);
    }
}
