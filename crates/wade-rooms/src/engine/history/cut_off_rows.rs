//! The order of history where a parent is lost (journal/the-order-of-history.md).
//!
//! Backfill puts each new row first, and then moves its ancestors before it. If no peer gives its parent, no
//! path leads to those. But they are all shallower, so every shallower row is moved.

use std::ops::Range;

use ruma::{MilliSecondsSinceUnixEpoch, api::Direction};
use wade_graph::Graph;
use wade_store::{
    StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex},
};

use super::Backfill;
use crate::{Result, engine::base::DepthOrder};

const ROWS_IN_A_TURN: usize = 512;

/// A pass over the rows of a gap, from its oldest up, which takes as many turns as it needs.
pub(crate) struct Sorting {
    first: LogIndex,
    next: LogIndex,
    /// The depths, times and places of the frontier's children so far, but for those that are moved.
    cut_off: Vec<(u64, MilliSecondsSinceUnixEpoch, HistoryIndex)>,
    /// One liar pulls down the depths of honest descendants. So from there on a row must be older too.
    has_met_a_false_depth: bool,
}

impl Backfill<'_> {
    /// An event of this `depth` is put before the `oldest` row of a gap.
    pub(super) fn note_depth_before(&mut self, oldest: LogIndex, depth: u64) -> Result<()> {
        let (least, was_broken) = match **self.depth_order(oldest.participation())? {
            Some(DepthOrder::V1 { least_depth, is_broken }) => (least_depth, is_broken),
            None => (self.depth_at(oldest)?, false),
        };
        let (least_depth, is_broken) = (least.min(depth), was_broken || depth > least);
        **self.depth_order(oldest.participation())? =
            Some(DepthOrder::V1 { least_depth, is_broken });
        Ok(())
    }

    /// One turn of [`crate::Room::order_cut_off_history`]. Gives what is left to do.
    pub(crate) fn order_cut_off_rows(
        &mut self,
        participation: u32,
        begun: Option<Sorting>,
    ) -> Result<Option<Sorting>> {
        let order = **self.depth_order(participation)?;
        let Some(DepthOrder::V1 { least_depth, is_broken: true }) =
            order.filter(|_| !self.base.horizon.closes_gap(participation))
        else {
            return Ok(None);
        };
        let (gap, end) = (self.gap(participation)?, LogIndex::start_of(participation));
        let Sorting { first, mut next, mut cut_off, mut has_met_a_false_depth } =
            begun.unwrap_or(Sorting {
                first: gap.oldest,
                next: gap.oldest,
                cut_off: Vec::new(),
                has_met_a_false_depth: false,
            });
        let own = next..end.min(LogIndex(next.0 + ROWS_IN_A_TURN as u64));
        let mut places = self.news_moved_among(own.clone())?;
        places.extend((own.start.0..own.end.0).map(|row| HistoryIndex::of(LogIndex(row))));
        places.sort();
        next = own.end;
        for place @ HistoryIndex { row: index, .. } in places {
            let Some(row) = self.base.buffer.log_row(index)? else { continue };
            let event = self.base.buffer.event(row.event)?;
            let (depth, time) = (self.plausible_depth(&event)?, event.origin_server_ts());
            has_met_a_false_depth |= depth > event.depth();
            let seems_later = |&&(their_depth, their_time, _): &&_| {
                their_depth > depth && (!has_met_a_false_depth || their_time > time)
            };
            match cut_off.iter().find(seems_later) {
                Some(&(.., anchor)) if row.display != Display::Hidden => {
                    self.base.agenda.history_order.put_before(&event, anchor);
                }
                None if event.prev_events().iter().any(|it| gap.frontier.contains(it)) => {
                    cut_off.push((depth, time, place));
                }
                _ => {}
            }
        }
        self.timeline().move_rows(2 * ROWS_IN_A_TURN)?;
        if next < end {
            return Ok(Some(Sorting { first, next, cut_off, has_met_a_false_depth }));
        }
        let is_broken = gap.oldest != first;
        **self.depth_order(participation)? = Some(DepthOrder::V1 { least_depth, is_broken });
        Ok(None)
    }

    /// The places of the old events that came as news, and have been moved to just after one of a gap's `rows`.
    fn news_moved_among(&self, rows: Range<LogIndex>) -> Result<Vec<HistoryIndex>> {
        let (cache, now) = (self.base.cache(), StreamPosition(u64::MAX));
        let places = HistoryIndex::of(rows.start)..HistoryIndex::of(rows.end);
        let news = LogIndex::start_of(rows.start.participation())..LogIndex::MAX;
        let all = u32::MAX as usize;
        Ok(cache.store.moved_into(cache.number, places, news, now, Direction::Forward, all)?)
    }
}
