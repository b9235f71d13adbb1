//! The order in which a room shows its events, and how far that had come at each commit.

use std::{cmp::Ordering, ops::Range};

use ruma::{EventId, OwnedEventId, RoomId, api::Direction};
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, EventIndex, RoomState};

use super::RoomNumber;
use crate::{
    Batch, Result, Store, StreamPosition,
    change_index::Kind,
    tables::Table,
    value::{column_type, pack, params, unpack},
};

const PARTICIPATION_BITS: u32 = 40;
const ROWS_AT_ONCE: usize = 1024;

/// A position in a room's log. It serves clients as a pagination token.
///
/// Each *participation*, from this server's join until it joins again, has a stretch of its own.
/// Live events count up from the middle of the stretch and backfilled ones count down, so
/// history fetched later still lands between the right neighbours.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogIndex(pub u64);

impl LogIndex {
    pub const MIN: Self = Self(0);
    pub const MAX: Self = Self(i64::MAX as u64);

    /// The row of the first live event of a participation.
    pub fn start_of(participation: u32) -> Self {
        Self(u64::from(participation) << PARTICIPATION_BITS | 1 << (PARTICIPATION_BITS - 1))
    }

    /// The lowest row of a participation. Only the room's creation is ever put there.
    pub fn floor_of(participation: u32) -> Self {
        Self(u64::from(participation) << PARTICIPATION_BITS)
    }

    pub fn participation(self) -> u32 {
        (self.0 >> PARTICIPATION_BITS) as u32
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// Where an event in the log is shown. From least to most: hidden, quiet, late, live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Display {
    /// Nowhere: it is rejected, soft-failed, withdrawn, or history that nobody has scrolled to.
    Hidden,
    /// In `/messages` and `/event` alone, as history.
    Quiet,
    Live,
    /// As news, which notifies and goes to bridges, but in no sync timeline, where it would be out of order.
    Late,
}

impl Ord for Display {
    fn cmp(&self, other: &Self) -> Ordering {
        // The order of the variants is that of their numbers on disk.
        let rank = |display: &Self| match display {
            Self::Hidden => 0,
            Self::Quiet => 1,
            Self::Late => 2,
            Self::Live => 3,
        };
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Display {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

column_type!(LogIndex as Integer:
    |index| index.0.try_into().unwrap_or(i64::MAX), |n| n.try_into().ok().map(Self));

#[derive(Clone, Copy, Debug)]
pub struct LogRow {
    pub log_index: LogIndex,
    pub event: EventIndex,
    pub display: Display,
    /// The room's current state just before this row. For backfill it is the state before the
    /// event if it is full, and otherwise only its history visibility is right.
    pub state: RoomState,
}

/// How far a room had come at some moment. A sync is the difference between two marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Just past the last row of the log.
    pub log_end: LogIndex,
    pub state: RoomState,
    /// How many withdrawals, reinstatements and gap notices there have been. Each of those can come
    /// when nothing else changes.
    pub withdrawals: u64,
}

fn log_row(log_index: LogIndex, bytes: &[u8]) -> Result<LogRow> {
    unpack(bytes).map(|(event, display, state)| LogRow { log_index, event, display, state })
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
        let (mut unread, mut rows) = (range.start.0..range.end.0, Vec::new());
        let mut step = limit.min(ROWS_AT_ONCE);
        while rows.len() < limit && !unread.is_empty() {
            for (log_index, bytes) in
                self.stretch(Table::Log, room, &mut unread, direction, step)?
            {
                rows.extend(
                    Some(log_row(LogIndex(log_index), &bytes)?)
                        .filter(|row| row.display >= display),
                );
            }
            step = ROWS_AT_ONCE.min(2 * step);
        }
        rows.truncate(limit);
        Ok(rows)
    }

    pub fn log_row(&self, room: RoomNumber, log_index: LogIndex) -> Result<Option<LogRow>> {
        self.record(Table::Log, room, log_index.0)?
            .map(|bytes| log_row(log_index, &bytes))
            .transpose()
    }

    /// Those of `rows` that there are, in the order of the log.
    pub fn log_rows(
        &self,
        room: RoomNumber,
        rows: impl Iterator<Item = LogIndex>,
    ) -> Result<Vec<LogRow>> {
        let records = self.records(Table::Log, room, rows.map(|row| row.0))?;
        records.iter().map(|(&row, bytes)| log_row(LogIndex(row), bytes)).collect()
    }

    /// The last mark at or before `position`, and where it was made.
    pub fn mark(
        &self,
        room: RoomNumber,
        position: StreamPosition,
    ) -> Result<Option<(StreamPosition, Mark)>> {
        let earlier = &mut (0..position.0.saturating_add(1));
        let last = self.stretch(Table::Marks, room, earlier, Direction::Backward, 1)?.pop();
        let Some((position, mark)) = last else { return Ok(None) };
        self.committer.catch_up_with(StreamPosition(position));
        Ok(Some((StreamPosition(position), unpack(&mark)?)))
    }

    /// Whether the room's log had any row at `position`.
    pub fn has_log(&self, room: &RoomId, position: StreamPosition) -> Result<bool> {
        let sql = "SELECT room FROM rooms
                   WHERE room_id = ?1 AND room NOT IN (SELECT room FROM closed_rooms)";
        for number in self.values(sql, params![room])? {
            if self.mark(number, position)?.is_some_and(|(_, mark)| mark.log_end != LogIndex::MIN) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The events withdrawn after `since` and up to `until`.
    pub fn withdrawals(
        &self,
        room: RoomNumber,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<OwnedEventId>> {
        let sql =
            "SELECT event_id FROM withdrawals WHERE room = ?1 AND position > ?2 AND position <= ?3
             GROUP BY event_id ORDER BY MIN(position), event_id";
        self.values(sql, params![room, since, until])
    }

    pub fn was_withdrawn(&self, room: RoomNumber, event: &EventId) -> Result<bool> {
        let sql = "SELECT 1 FROM withdrawals WHERE room = ?1 AND event_id = ?2 LIMIT 1";
        Ok(self.value::<i64>(sql, params![room, event])?.is_some())
    }

    /// How many events have been withdrawn.
    pub fn count_withdrawals(&self, room: RoomNumber) -> Result<u64> {
        let sql = "SELECT COUNT(DISTINCT event_id) FROM withdrawals WHERE room = ?1";
        Ok(self.values(sql, params![room])?.pop().unwrap_or(0))
    }

    /// The last that were withdrawn up to `until`, the newest first.
    pub fn latest_withdrawals(
        &self,
        room: RoomNumber,
        until: StreamPosition,
        limit: u32,
    ) -> Result<Vec<OwnedEventId>> {
        let sql = "SELECT event_id FROM withdrawals WHERE room = ?1 AND position <= ?2
                   ORDER BY position DESC LIMIT ?3";
        self.values(sql, params![room, until, limit])
    }
}

impl Batch {
    pub fn set_log_row(&mut self, room: RoomNumber, row: &LogRow) {
        self.changes.put(
            Table::Log,
            room,
            row.log_index.0,
            pack(&(row.event, row.display, row.state)),
        );
    }

    pub fn add_mark(&mut self, room: RoomNumber, id: &RoomId, mark: Mark) {
        self.marks.push((room, pack(&mark)));
        self.touch(id, Kind::Events);
    }

    pub fn add_withdrawal(&mut self, room: RoomNumber, event: &EventId) {
        EventHash::of(event).into_iter().for_each(|hash| self.note_changed_event(room, hash));
        self.push_at_position(
            "INSERT INTO withdrawals VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING",
            params![room, event],
        );
    }
}
