//! The rows that lie too far back to be evaluated before a sync is answered (journal/old-mentions.md).
//!
//! The index gives their mentions at once. Their other notifications are counted from the newest back,
//! a step at a time, until there are enough.

use std::ops::Range;

use ruma::UserId;
use wade_index::mentions;
use wade_rooms::{LogIndex, Result, View};

use crate::unread::ReadUpTo;

/// No older row is looked at while a room has this many unread notifications.
pub(super) const ENOUGH: u64 = 10_000;
const ROWS_IN_A_STEP: u64 = 1000;
/// What asking the index costs, in rows that are evaluated.
const COST_OF_A_LOOK_UP: u64 = 10;

#[derive(Default)]
pub(super) struct Backlog {
    /// A range for each participation that has any, oldest first.
    rows: Vec<Range<LogIndex>>,
    /// How far the user has read by speaking in the rows after those.
    pub spoken: ReadUpTo,
}

/// The rows of one step that may hold an unread event, or one by which the user has read it.
pub(super) struct Step {
    pub rows: Vec<Range<LogIndex>>,
    /// In rows that are evaluated.
    pub cost: u64,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Whatever lies between the earlier rows and these is evaluated a second time, which changes nothing.
    pub(super) fn add(&mut self, rows: Range<LogIndex>) {
        match self.rows.last_mut() {
            Some(last) if last.end.participation() == rows.end.participation() => {
                last.end = rows.end
            }
            _ => self.rows.push(rows),
        }
    }

    pub(super) fn drop_before(&mut self, row: LogIndex) {
        self.rows.iter_mut().for_each(|rows| rows.start = rows.start.max(row));
        self.rows.retain(|rows| !rows.is_empty());
        if self.is_empty() {
            *self = Self::default();
        }
    }

    fn take_newest(&mut self) -> Range<LogIndex> {
        let Range { start: oldest, end } = self.rows.pop().unwrap_or_default();
        let start = LogIndex(end.0.saturating_sub(ROWS_IN_A_STEP)).max(oldest);
        self.rows.extend((oldest < start).then_some(oldest..start));
        start..end
    }

    /// Takes the newest rows off. Many clients' receipts are for the main timeline alone, and before
    /// one of those only threads are read.
    pub(super) fn step(&mut self, view: &View, user: &UserId, read: &ReadUpTo) -> Result<Step> {
        let Range { start, end } = self.take_newest();
        let first_unread = |thread| read.in_thread(&thread).max(self.spoken.in_thread(&thread));
        if first_unread(None) < end {
            return Ok(Step { rows: Vec::from([start..end]), cost: end.0 - start.0 });
        }
        let mut rows = mentions::speech_of_user(view, user, start..end)?;
        for (row, root) in view.store().replies_among(view.number(), start..end)? {
            rows.extend((row >= first_unread(Some(root.event_id()))).then_some(row));
        }
        let cost = COST_OF_A_LOOK_UP + rows.len() as u64;
        Ok(Step { rows: rows.into_iter().map(|row| row..row.next()).collect(), cost })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_unused_rows_between_two_participations_are_not_walked() {
        let rows = |participation, from, to| {
            let first = LogIndex::start_of(participation).0;
            LogIndex(first + from)..LogIndex(first + to)
        };
        let mut backlog = Backlog::default();
        backlog.add(rows(1, 0, 1500));
        backlog.add(rows(2, 0, 100));
        backlog.add(rows(2, 300, 400));
        backlog.drop_before(rows(1, 200, 200).start);

        let steps = [(); 3].map(|()| backlog.take_newest());

        assert_eq!(steps, [rows(2, 0, 400), rows(1, 500, 1500), rows(1, 200, 500)]);
        assert!(backlog.is_empty());
    }
}
