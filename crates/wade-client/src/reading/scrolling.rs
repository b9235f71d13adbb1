//! A stretch of history in its real order, less what the user may not see or did not ask for.

use std::ops::Range;

use ruma::api::{Direction, client::filter::RoomEventFilter};
use wade_rooms::{HistoryIndex, HistoryPage, Result, Scroll};

use super::{
    Viewer,
    page::{MAX_BYTES, MAX_SKIPPED, ROWS_PER_READ},
};

impl Viewer {
    /// As [`Self::page`], in the order of `/messages`.
    pub(crate) fn scroll(
        &self,
        scroll: &Scroll,
        mut range: Range<HistoryIndex>,
        direction: Direction,
        filter: &RoomEventFilter,
        limit: usize,
    ) -> Result<HistoryPage> {
        let (mut entries, mut skipped, mut bytes, mut wanted) = (Vec::new(), 0, 0, limit + 1);
        loop {
            let read =
                self.view.history(scroll, range.clone(), direction, wanted.min(ROWS_PER_READ))?;
            for (index, entry) in read.entries {
                if skipped == MAX_SKIPPED || bytes > MAX_BYTES {
                    return Ok(HistoryPage { entries, rest: Some(range) });
                } else if !self.passes(filter, &entry.event)? || !self.may_see(&entry)? {
                    skipped += 1;
                } else if entries.len() == limit {
                    return Ok(HistoryPage { entries, rest: Some(range) });
                } else {
                    bytes += entry.event.json().get().len();
                    entries.push((index, entry));
                }
                match direction {
                    Direction::Forward => range.start = index.next(),
                    Direction::Backward => range.end = index,
                }
            }
            let Some(rest) = read.rest else { return Ok(HistoryPage { entries, rest: None }) };
            (range, wanted) = (rest, ROWS_PER_READ.min(2 * wanted));
        }
    }
}
