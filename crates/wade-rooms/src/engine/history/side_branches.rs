//! The old events that lead backfill to branches which our join does not descend from.
//!
//! When a partition heals there can be thousands, and each may be the only way to its parents. So those
//! for which the frontier has no room wait on disk.

use ruma::OwnedEventId;
use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::{Display, LogRow};

use super::Backfill;
use crate::{
    Result,
    engine::base::{FRONTIER_LIMIT, Span},
};

/// The rest of the frontier is left for the parents that a page brings.
pub(super) const ROOM_IN_FRONTIER: usize = FRONTIER_LIMIT / 2;
const SEARCHED_AT_ONCE: u32 = 1024;

impl Backfill<'_> {
    /// Has backfill fetch the parents of `event`, which need not be ancestors of our join.
    pub(crate) fn widen_gap(&mut self, event: &Event) -> Result<()> {
        self.add_side_branch(event, event.prev_events())
    }

    /// Has backfill go as far as `event` itself, and show it if it is hidden.
    pub(crate) fn leave_to_backfill(&mut self, event: &Event) -> Result<()> {
        self.add_side_branch(event, &[event.id().to_owned()])
    }

    /// See [`crate::Room::add_old_heads`].
    pub(crate) fn add_old_heads(&mut self, heads: &[OwnedEventId]) -> Result<()> {
        for id in heads {
            if let Some(index) = self.base.buffer.find(id)?
                && self.base.row_of(index)?.is_none()
                && let head = self.base.buffer.event(index)?
                && self.base.log.join_boundary().is_after(&head)
            {
                self.leave_to_backfill(&head)?;
            }
        }
        Ok(())
    }

    fn add_side_branch(&mut self, event: &Event, ids: &[OwnedEventId]) -> Result<()> {
        let participation = self.base.log.participation();
        if self.base.horizon.closes_gap(participation) {
            return Ok(());
        }
        let ids = &self.unless_shown_as_history(ids)?;
        if self.is_any_unshown(ids)? {
            self.give_up_first_screen_for(event);
        }
        let (oldest, width) = self.extent_of_gap(participation)?;
        if width < ROOM_IN_FRONTIER {
            let in_force = self.base.levels_in(self.present.current.state())?;
            return self.add_to_frontier(participation, ids, in_force);
        }
        let (waiting, index) = (&mut self.base.agenda.gaps.waiting, event.index);
        waiting.events.add(&self.base.buffer.cache, index)?;
        let Span::V1 { first, last } =
            waiting.span.unwrap_or(Span::V1 { first: index, last: index });
        *waiting.span = Some(Span::V1 { first: first.min(index), last: last.max(index) });
        self.keep_below(oldest, &[event.id().to_owned()])
    }

    /// Fills the frontier up with branches that wait. The last to have come are likely to be the deepest.
    pub(super) fn resume_branches(&mut self) -> Result<()> {
        while let Some(Span::V1 { first, last }) = *self.base.agenda.gaps.waiting.span
            && self.extent_of_gap(self.base.log.participation())?.1 < ROOM_IN_FRONTIER
        {
            let (waiting, cache) = (&mut self.base.agenda.gaps.waiting, &self.base.buffer.cache);
            let from = EventIndex(last.0 - last.0 % SEARCHED_AT_ONCE);
            let found = waiting.events.within(cache, from..EventIndex(last.0 + 1))?.pop();
            let searched = found.unwrap_or(from);
            *waiting.span =
                (searched > first).then(|| Span::V1 { first, last: EventIndex(searched.0 - 1) });
            let Some(index) = found else { continue };
            waiting.events.remove(cache, index)?;
            // Expiry may have removed one without a row.
            if self.base.horizon.closes_gap(1) && self.base.row_of(index)?.is_none() {
                continue;
            }
            let event = self.base.buffer.event(index)?;
            let mut ids = event.prev_events().to_vec();
            // One that is soft-failed must stay hidden.
            let is_owed = |row: LogRow| row.display != Display::Hidden || row.state.is_partial();
            ids.extend(
                self.base.row_of(index)?.is_some_and(is_owed).then(|| event.id().to_owned()),
            );
            self.add_side_branch(&event, &ids)?;
        }
        Ok(())
    }
}
