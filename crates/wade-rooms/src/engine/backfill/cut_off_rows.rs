//! The order of history where a parent is lost (journal/the-order-of-history.md).
//!
//! Backfill puts each new row first, and then moves its ancestors before it. If no peer gives its parent, no
//! path leads to those. So the rows that are both shallower and older are taken for its ancestors.

use wade_graph::{Event, Graph};
use wade_store::rooms::{Display, LogIndex};

use super::history::MOST_UNASKED;
use crate::{Result, engine::Engine};

impl Engine {
    /// See [`crate::Room::order_cut_off_history`].
    pub(crate) fn order_cut_off_rows(&mut self, participation: u32) -> Result<()> {
        let (gap, start) = (self.gap(participation)?, LogIndex::start_of(participation));
        let (mut rows, mut cut_off) = (Vec::new(), Vec::new());
        for index in (gap.oldest.0..start.0).take(MOST_UNASKED as usize).map(LogIndex) {
            let row = self.buffer.log_row(index)?.filter(|_| index >= self.horizon.shown_from);
            let Some(row) = row else { continue };
            let event = self.buffer.event(row.event)?;
            if event.prev_events().iter().any(|parent| gap.frontier.contains(parent)) {
                cut_off.push((event.clone(), index));
            }
            rows.extend((row.display != Display::Hidden).then_some((event, index)));
        }
        rows.sort_by_key(|(event, _)| event.depth());
        for (event, row) in rows {
            let seems_later = |other: &Event| {
                other.depth() > event.depth() && other.origin_server_ts() > event.origin_server_ts()
            };
            let mut below = cut_off.iter().take_while(|(_, other)| *other < row);
            if let Some(&(_, anchor)) = below.find(|(other, _)| seems_later(other)) {
                self.move_alone(&event, row, anchor)?;
            }
        }
        Ok(())
    }
}
