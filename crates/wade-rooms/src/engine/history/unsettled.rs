//! Keeping from pages the rows whose order is not known yet (journal/the-order-of-history.md).

use ruma::OwnedEventId;
use wade_graph::Graph;
use wade_store::rooms::{Display, HistoryIndex, LogIndex};

use super::Backfill;
use crate::{
    Result,
    history_gap::{MOST_UNASKED, Unsettled},
};

impl Backfill<'_> {
    pub(super) fn unsettle(&mut self, mut below: LogIndex, mut reached: LogIndex) -> Result<()> {
        let saved = self.unsettled(below.participation())?;
        // A member who keeps citing old events must not keep moving the goal.
        if let Some((earlier, goal)) = saved.map(Unsettled::rows) {
            (below, reached) = (below.max(earlier), goal);
        }
        **saved = Some(Unsettled::V1 { below, reached });
        Ok(())
    }

    /// A page has added the rows from `before` down to `oldest`. If it ends deeper than it began, it has filled
    /// in a stretch that history had gone past, and the rest of that is still to come.
    pub(super) fn unsettle_if_above(&mut self, before: LogIndex, oldest: LogIndex) -> Result<()> {
        let (participation, depth) = (before.participation(), self.depth_at(before)?);
        if self.depth_at(oldest)? > depth {
            let goal = self.unsettled(participation)?.map_or(before, |it| it.rows().1);
            let reached = if self.depth_at(goal)? <= depth { goal } else { before };
            let below = LogIndex::start_of(participation);
            **self.unsettled(participation)? = Some(Unsettled::V1 { below, reached });
        }
        Ok(())
    }

    /// See [`crate::Room::pass_unsettled_history`].
    pub(crate) fn pass_unsettled(&mut self, participation: u32) -> Result<()> {
        let saved = self.unsettled(participation)?;
        if let Some(Unsettled::V1 { below, reached }) = **saved {
            **saved = Some(Unsettled::Lost { below, reached });
        }
        Ok(())
    }

    pub(super) fn settle(&mut self, participation: u32) -> Result<()> {
        let saved = self.unsettled(participation)?;
        // Asking first spares us saving a record that has not changed.
        if saved.is_some() {
            **saved = None;
        }
        Ok(())
    }

    /// A peer's answer has brought a gap down to its `oldest` row. It says nothing of the `unasked` events,
    /// which entered the frontier while it was on its way.
    pub(super) fn settle_if_passed(
        &mut self,
        oldest: LogIndex,
        unasked: &[OwnedEventId],
    ) -> Result<()> {
        if let Some((_, reached)) = self.unsettled(oldest.participation())?.map(Unsettled::rows)
            && (self.depth_at(oldest)? <= self.depth_at(reached)?
                && !self.is_any_unshown(unasked)?
                || oldest.0 + MOST_UNASKED < reached.0)
        {
            self.settle(oldest.participation())?;
        }
        Ok(())
    }

    pub(super) fn depth_at(&mut self, row: LogIndex) -> Result<u64> {
        let Some(row) = self.base.buffer.log_row(row)? else { return Ok(u64::MAX) };
        Ok(self.base.buffer.event(row.event)?.depth())
    }

    pub(super) fn is_any_unshown(&mut self, ids: &[OwnedEventId]) -> Result<bool> {
        for id in ids {
            let row =
                self.base.buffer.find(id)?.map(|it| self.base.row_of(it)).transpose()?.flatten();
            if row.is_none_or(|row| row.display == Display::Hidden) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Moves to before the `oldest` row of a gap those of `ids` that are shown already, though they are older.
    /// No page goes there while the gap is open. So they stay ahead of every scroll, and hold none up.
    pub(super) fn keep_below(&mut self, oldest: LogIndex, ids: &[OwnedEventId]) -> Result<()> {
        let (reached, mut older) = (self.depth_at(oldest)?, Vec::new());
        for id in ids {
            if let Some(index) = self.base.buffer.find(id)?
                && let Some(row) = self.base.row_of(index)?
                && row.display != Display::Hidden
                && row.log_index > LogIndex::start_of(oldest.participation())
                && let event = self.base.buffer.event(index)?
                && self.base.log.join_boundary().is_after(&event)
            {
                let is_older = event.depth() < reached;
                match self.first_screen_above(&event)? {
                    // Its ancestors go with it, since none of them is on that screen either.
                    Some(screen) => {
                        let anchor = if is_older { oldest } else { screen };
                        self.base.agenda.history_order.put_before(&event, HistoryIndex::of(anchor));
                    }
                    None => older.extend(is_older.then_some((event, row.log_index))),
                }
            }
        }
        older.sort_by_key(|(event, _)| event.depth());
        older.iter().try_for_each(|(event, row)| self.timeline().move_alone(event, *row, oldest))
    }
}
