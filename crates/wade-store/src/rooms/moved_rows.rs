//! The order of a room's history, where it differs from that of the log.

use std::ops::Range;

use ruma::api::Direction;
use serde::{Deserialize, Serialize};

use super::{LogIndex, RoomNumber};
use crate::{
    Batch, Result, Store, StreamPosition,
    value::{Row, params},
};

/// A position in the order of `/messages`. That is the log's order, except that a row can be *moved*
/// to just before an earlier one, its anchor. Rows with the same anchor are sorted by rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryIndex {
    pub anchor: LogIndex,
    pub rank: u64,
    pub row: LogIndex,
}

impl HistoryIndex {
    /// No other rank is this high, so a row comes after all that were moved before it.
    const UNMOVED: u64 = i64::MAX as u64;
    /// The rank of depth 0, which leaves room for the ancestors of an event that claims it.
    const GROUND: u64 = 1 << 32;

    /// Before `row`, and before all that were moved to it.
    pub fn before(row: LogIndex) -> Self {
        Self { anchor: row, rank: 0, row: LogIndex::MIN }
    }

    /// Where `row` is if it has not been moved.
    pub fn of(row: LogIndex) -> Self {
        Self { anchor: row, rank: Self::UNMOVED, row }
    }

    /// Where its event's depth would put `row` among those that are moved to `anchor`.
    pub fn by_depth(anchor: LogIndex, depth: u64, row: LogIndex) -> Self {
        Self { anchor, rank: Self::GROUND + depth.min(Self::UNMOVED / 2), row }
    }

    /// The first place for `row` after this one, with the same anchor.
    pub fn followed_by(self, row: LogIndex) -> Self {
        Self { rank: self.rank + u64::from(row < self.row), row, ..self }
    }

    /// The last place for `row` before this one.
    pub fn preceded_by(self, row: LogIndex) -> Self {
        Self { rank: self.rank.saturating_sub(u64::from(row > self.row)), row, ..self }
    }

    /// No row up to this one has a later place.
    pub fn last_row_passed(self) -> LogIndex {
        LogIndex(self.next().anchor.0.saturating_sub(1))
    }

    pub fn next(self) -> Self {
        match self.rank {
            Self::UNMOVED => Self::before(self.anchor.next()),
            _ => Self { row: self.row.next(), ..self },
        }
    }
}

macro_rules! moved_within {
    ($order:literal) => {
        concat!(
            "SELECT anchor, rank, log_index FROM moved_rows AS moved WHERE room = ?1
             AND (anchor, rank, log_index) >= (?2, ?3, ?4) AND (anchor, rank, log_index) < (?5, ?6, ?7)
             AND log_index >= ?8 AND log_index < ?9 AND position <= ?10
             AND NOT EXISTS (SELECT 1 FROM moved_rows WHERE room = ?1 AND log_index = moved.log_index
                 AND (anchor, rank) < (moved.anchor, moved.rank) AND position <= ?10)
             ORDER BY ",
            $order,
            " LIMIT ?11"
        )
    };
}

impl Store {
    /// Where those of `rows` that had been moved by `as_of` were then, in the order of the log.
    pub fn moved_from(
        &self,
        room: RoomNumber,
        rows: Range<LogIndex>,
        as_of: StreamPosition,
    ) -> Result<Vec<HistoryIndex>> {
        let sql = "SELECT anchor, rank, log_index FROM moved_rows
                   WHERE room = ?1 AND log_index >= ?2 AND log_index < ?3 AND position <= ?4
                   ORDER BY log_index, anchor, rank";
        let mut moves = indexes(self.rows(sql, params![room, rows.start, rows.end, as_of])?);
        moves.dedup_by_key(|to| to.row);
        Ok(moves)
    }

    /// The rows before `end` that have been moved after `since`, in no order. One may be named twice.
    pub fn moved_since(
        &self,
        room: RoomNumber,
        end: LogIndex,
        since: StreamPosition,
    ) -> Result<Vec<LogIndex>> {
        // The sum keeps the planner from going by the rows, of which all may have moved earlier.
        let sql = "SELECT log_index FROM moved_rows
                   WHERE room = ?1 AND position > ?2 AND log_index + 0 < ?3";
        self.values(sql, params![room, since, end])
    }

    /// Those of `rows` that have been moved, in one round trip.
    pub fn moved_among(
        &self,
        room: RoomNumber,
        rows: impl Iterator<Item = LogIndex>,
    ) -> Result<Vec<LogIndex>> {
        let sql = "SELECT log_index FROM moved_rows WHERE room = ?1 AND log_index = ?2 LIMIT 1";
        let each = Vec::from_iter(rows.map(|row| params![room, row]));
        self.database
            .query_each(sql, &each)?
            .into_iter()
            .map(|row| Row::read(row).map(|(row,)| row))
            .collect()
    }

    /// Up to `limit` of `rows` that had been moved into `range` by `as_of`, from one end of it.
    pub fn moved_into(
        &self,
        room: RoomNumber,
        Range { start, end }: Range<HistoryIndex>,
        rows: Range<LogIndex>,
        as_of: StreamPosition,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<HistoryIndex>> {
        let sql = match direction {
            Direction::Forward => moved_within!("anchor, rank, log_index"),
            Direction::Backward => moved_within!("anchor DESC, rank DESC, log_index DESC"),
        };
        let params = [
            params![room, start.anchor, start.rank, start.row, end.anchor, end.rank, end.row],
            params![rows.start, rows.end, as_of, limit as u64],
        ];
        Ok(indexes(self.rows(sql, params.concat())?))
    }

    /// Whether a row before `end` may have been moved from `at` or later to before it, after `since`.
    pub fn has_moved_past(
        &self,
        room: RoomNumber,
        at: HistoryIndex,
        end: LogIndex,
        since: StreamPosition,
    ) -> Result<bool> {
        // One that had been moved to before `at` already has not passed it by moving on.
        let sql = "SELECT log_index FROM moved_rows AS moved
                   WHERE room = ?1 AND log_index >= ?2 AND log_index < ?6
                   AND (anchor, rank, log_index) < (?2, ?3, ?4) AND position > ?5
                   AND NOT EXISTS (SELECT 1 FROM moved_rows WHERE room = ?1 AND log_index = moved.log_index
                       AND (anchor, rank, log_index) < (?2, ?3, ?4) AND position <= ?5)
                   LIMIT 1";
        let params = params![room, at.anchor, at.rank, at.row, since, end];
        Ok(self.value::<LogIndex>(sql, params)?.is_some())
    }
}

fn indexes(rows: Vec<(LogIndex, u64, LogIndex)>) -> Vec<HistoryIndex> {
    rows.into_iter().map(|(anchor, rank, row)| HistoryIndex { anchor, rank, row }).collect()
}

impl Batch {
    pub fn move_row(&mut self, room: RoomNumber, to: HistoryIndex) {
        self.push_at_position(
            "INSERT INTO moved_rows VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO NOTHING",
            params![room, to.row, to.anchor, to.rank],
        );
    }

    pub fn forget_moves_before(&mut self, room: RoomNumber, end: LogIndex) {
        self.push("DELETE FROM moved_rows WHERE room = ?1 AND log_index < ?2", params![room, end]);
    }
}
