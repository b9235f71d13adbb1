//! Keeping from pages the rows whose order is not known yet (journal/the-order-of-history.md).

use ruma::OwnedEventId;
use serde::{Deserialize, Serialize};
use wade_graph::Graph;
use wade_store::rooms::{Display, LogIndex};

use crate::{Result, engine::Engine};

/// An event in a gap's frontier, for which no peer has been asked, may belong among the rows that backfill
/// has added. So no page has those `below` this one, until a peer has answered or the event is lost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Unsettled {
    V1 { below: LogIndex },
}

pub(crate) fn unsettled_field(participation: u32) -> String {
    format!("unsettled in gap {participation}")
}

impl Engine {
    pub(super) fn any_lacks_a_row(&mut self, ids: &[OwnedEventId]) -> Result<bool> {
        for id in ids {
            if self.buffer.find(id)?.map(|it| self.row_of(it)).transpose()?.flatten().is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Moves to before the `oldest` row of a gap those of `ids` that are shown already, though they are older.
    /// No page goes there while the gap is open. So they stay ahead of every scroll, and hold none up.
    pub(super) fn keep_below(&mut self, oldest: LogIndex, ids: &[OwnedEventId]) -> Result<()> {
        let Some(reached) = self.buffer.log_row(oldest)? else { return Ok(()) };
        let (reached, mut older) = (self.buffer.event(reached.event)?.depth(), Vec::new());
        for id in ids {
            if let Some(index) = self.buffer.find(id)?
                && let Some(row) = self.row_of(index)?
                && row.display != Display::Hidden
                && row.log_index > LogIndex::start_of(oldest.participation())
                && let event = self.buffer.event(index)?
                && event.depth() < reached
                && self.log.join_boundary().is_after(&event)
            {
                older.push((event, row.log_index));
            }
        }
        older.sort_by_key(|(event, _)| event.depth());
        older.iter().try_for_each(|(event, row)| self.move_alone(event, *row, oldest))
    }
}
