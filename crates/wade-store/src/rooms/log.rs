//! The order in which a room shows its events, and how far that had come at each commit.

use std::ops::Range;

use ruma::{EventId, OwnedEventId, api::Direction};
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, RoomState};

use super::RoomNumber;
use crate::{
    Batch, Result, Store, StreamPosition,
    value::{Packed, column_type, params},
};

const STAY_BITS: u32 = 40;

/// A place in a room's log. It serves clients as a pagination token.
///
/// Each *stay*, from this server's join until its last user leaves, has a stretch of its own.
/// Live events count up from the middle of the stretch and backfilled ones count down, so
/// history fetched later still lands between the right neighbours.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogIndex(pub u64);

impl LogIndex {
    pub const MIN: Self = Self(0);
    pub const MAX: Self = Self(i64::MAX as u64);

    /// The place of the first live event of a stay.
    pub fn start_of(stay: u32) -> Self {
        Self(u64::from(stay) << STAY_BITS | 1 << (STAY_BITS - 1))
    }

    /// Below every place of a stay, backfilled ones too, and above those of the stay before.
    pub fn floor_of(stay: u32) -> Self {
        Self(u64::from(stay) << STAY_BITS)
    }

    pub fn stay(self) -> u32 {
        (self.0 >> STAY_BITS) as u32
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// Where an event in the log is shown, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Display {
    /// Nowhere: it is rejected, soft-failed, withdrawn, or history that nobody has scrolled to.
    Hidden,
    /// In `/messages` and `/event`, but not in a sync timeline, where it would be out of order.
    Quiet,
    Live,
}

column_type!(LogIndex as Integer:
    |index| index.0.try_into().unwrap_or(i64::MAX), |n| n.try_into().ok().map(Self));
column_type!(Display as Integer:
    |display| display as i64,
    |n| [Self::Hidden, Self::Quiet, Self::Live].into_iter().find(|&display| display as i64 == n));

#[derive(Clone, Copy, Debug)]
pub struct LogRow {
    pub place: LogIndex,
    pub event: EventIndex,
    pub display: Display,
    /// The room's current state just before this row. For backfill, only what decides visibility
    /// for our own users is right.
    pub state: RoomState,
}

/// How far a room had come at some moment. A sync is the difference between two marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Just past the last row of the log.
    pub log_end: LogIndex,
    pub state: RoomState,
    /// How many events have been withdrawn so far, which can change when nothing else does.
    pub withdrawals: u64,
}

impl Store {
    /// Up to `limit` rows shown at least as widely as `display`, from one end of `range`.
    pub fn log(
        &self,
        room: RoomNumber,
        range: Range<LogIndex>,
        direction: Direction,
        display: Display,
        limit: usize,
    ) -> Result<Vec<LogRow>> {
        macro_rules! ordered {
            ($order:literal) => {
                concat!(
                    "SELECT place, event, display, state FROM log
                     WHERE room = ?1 AND place >= ?2 AND place < ?3 AND display >= ?4
                     ORDER BY place ",
                    $order,
                    " LIMIT ?5"
                )
            };
        }
        let sql = match direction {
            Direction::Forward => ordered!("ASC"),
            Direction::Backward => ordered!("DESC"),
        };
        let rows = self.rows(sql, params![room, range.start, range.end, display, limit as u64])?;
        let row = |(place, event, display, Packed(state))| LogRow { place, event, display, state };
        Ok(rows.into_iter().map(row).collect())
    }

    pub fn log_row(&self, room: RoomNumber, place: LogIndex) -> Result<Option<LogRow>> {
        Ok(self.log(room, place..place.next(), Direction::Forward, Display::Hidden, 1)?.pop())
    }

    /// The last mark at or before `position`, and where it was made.
    pub fn mark(
        &self,
        room: RoomNumber,
        position: StreamPosition,
    ) -> Result<Option<(StreamPosition, Mark)>> {
        let sql = "SELECT position, mark FROM marks WHERE room = ?1 AND position <= ?2
                   ORDER BY position DESC LIMIT 1";
        Ok(self.row(sql, params![room, position])?.map(|(position, Packed(mark))| (position, mark)))
    }

    /// The events withdrawn after `since` and up to `until`.
    pub fn withdrawals(
        &self,
        room: RoomNumber,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<OwnedEventId>> {
        let sql =
            "SELECT event_id FROM withdrawals WHERE room = ?1 AND position > ?2 AND position <= ?3";
        self.values(sql, params![room, since, until])
    }
}

impl Batch {
    pub fn set_log_row(&mut self, room: RoomNumber, row: &LogRow) {
        self.push(
            "INSERT INTO log VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room, place) DO UPDATE SET display = excluded.display",
            params![room, row.place, row.event, row.display, Packed(row.state)],
        );
    }

    pub fn add_mark(&mut self, room: RoomNumber, mark: Mark) {
        self.push_at_position("INSERT INTO marks VALUES (?1, ?2, ?3)", params![room, Packed(mark)]);
    }

    pub fn add_withdrawal(&mut self, room: RoomNumber, event: &EventId) {
        self.push_at_position(
            "INSERT INTO withdrawals VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING",
            params![room, event],
        );
    }
}
