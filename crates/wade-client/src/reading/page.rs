//! A stretch of the log, less what the user may not see or did not ask for.

use std::ops::Range;

use ruma::api::{Direction, client::filter::RoomEventFilter};
use wade_rooms::{Display, LogEntry, LogIndex, Result};

use super::Viewer;

/// Bounds on what one request may cost. A page that meets one is short, and says where to go on.
pub(super) const MAX_SKIPPED: usize = 1000;
pub(super) const MAX_BYTES: usize = 16 << 20;
/// As many as a view reads together.
pub(super) const ROWS_PER_READ: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Scan<'f> {
    pub direction: Direction,
    pub display: Display,
    pub filter: &'f RoomEventFilter,
    pub limit: usize,
}

pub(crate) struct Page {
    /// In the order of the scan.
    pub entries: Vec<LogEntry>,
    /// What was not looked at. `None` if the scan came to the end of its range.
    pub rest: Option<Range<LogIndex>>,
}

impl Viewer {
    pub(crate) fn page(&self, mut range: Range<LogIndex>, scan: Scan<'_>) -> Result<Page> {
        let (mut entries, mut skipped, mut bytes) = (Vec::new(), 0, 0);
        loop {
            // One more than is needed, to learn whether there is a rest.
            let wanted = (scan.limit - entries.len() + 1 + skipped).min(ROWS_PER_READ);
            let rows = self.view.log(range.clone(), scan.direction, scan.display, wanted)?;
            let is_last = rows.len() < wanted;
            for entry in rows {
                let place = entry.log_index;
                if skipped == MAX_SKIPPED || bytes > MAX_BYTES {
                    return Ok(Page { entries, rest: Some(range) });
                } else if !self.passes(scan.filter, &entry.event)? || !self.may_see(&entry)? {
                    skipped += 1;
                } else if entries.len() == scan.limit {
                    return Ok(Page { entries, rest: Some(range) });
                } else {
                    bytes += entry.event.json().get().len();
                    entries.push(entry);
                }
                match scan.direction {
                    Direction::Forward => range.start = place.next(),
                    Direction::Backward => range.end = place,
                }
            }
            if is_last {
                return Ok(Page { entries, rest: None });
            }
        }
    }
}
