//! Relations in the order of `/messages`, in which a row that came late has been moved to its place.

use std::ops::Range;

use ruma::{UserId, api::Direction};
use wade_graph::EventHash;

use crate::{
    Result, Store, StreamPosition, Value,
    rooms::{HistoryIndex, LogIndex, RoomNumber},
    value::{Key, params},
};

/// A part of a room's history.
#[derive(Clone, Debug)]
pub struct Span {
    pub places: Range<HistoryIndex>,
    /// Only these rows count, wherever they have been moved.
    pub rows: Range<LogIndex>,
    /// Later moves are ignored.
    pub as_of: StreamPosition,
}

impl Span {
    /// The rows before `end`, in their latest order.
    pub fn until(end: LogIndex) -> Self {
        Self {
            places: HistoryIndex::before(LogIndex::MIN)..HistoryIndex::before(end),
            rows: LogIndex::MIN..end,
            as_of: StreamPosition(u64::MAX),
        }
    }
}

/// How far below an event its relations are followed.
#[derive(Clone, Copy, Debug)]
pub enum Generations {
    One,
    Three,
}

/// Merges the nearest relations that meet a condition and have not been moved with those that have.
/// SQLite goes through the tables of a cross join in their order. `+ 0` has it look up each row's move,
/// where it would scan the range of rows.
macro_rules! in_order {
    ($direction:literal, $condition:expr) => {
        in_order!($direction, $condition, "relations AS r")
    };
    ($direction:literal, $condition:expr, $tables:expr) => {
        in_order!($direction, $condition, $tables, concat!($tables, " CROSS JOIN moved_rows AS moved"))
    };
    ($direction:literal, $condition:expr, $tables:expr, $with_moves:expr) => {
        concat!(
            "SELECT * FROM (
                 SELECT log_index AS anchor, 9223372036854775807 AS rank, log_index AS log_row, parent
                 FROM ",
            $tables,
            " WHERE room = ?1 AND log_index >= ?12 AND log_index < ?13 AND ",
            $condition,
            " AND NOT EXISTS (SELECT 1 FROM moved_rows
                     WHERE room = ?1 AND log_index = r.log_index AND position <= ?10)
                 ORDER BY log_index ",
            $direction,
            " LIMIT ?11) AS unmoved
             UNION ALL SELECT anchor, rank, r.log_index, parent FROM ",
            $with_moves,
            " WHERE r.room = ?1 AND moved.room = ?1 AND moved.log_index = r.log_index AND ",
            $condition,
            " AND (anchor, rank, moved.log_index) >= (?2, ?3, ?4)
             AND (anchor, rank, moved.log_index) < (?5, ?6, ?7)
             AND r.log_index + 0 >= ?8 AND r.log_index + 0 < ?9 AND position <= ?10
             AND NOT EXISTS (SELECT 1 FROM moved_rows WHERE room = ?1 AND log_index = moved.log_index
                 AND (anchor, rank) < (moved.anchor, moved.rank) AND position <= ?10)",
            concat!(" ORDER BY 1 ", $direction, ", 2 ", $direction, ", 3 ", $direction),
            " LIMIT ?11"
        )
    };
}

macro_rules! children {
    () => {
        "parent = ?14 AND (?15 = '' OR rel_type = ?15)"
    };
}

macro_rules! descendants {
    () => {
        "parent = parents.id AND (?15 = '' OR rel_type = ?15)"
    };
}

/// An event, its children and its grandchildren.
macro_rules! with_parents {
    () => {
        "(SELECT ?14 AS id
             UNION SELECT child FROM relations WHERE room = ?1 AND parent = ?14
             UNION SELECT child FROM relations WHERE room = ?1
                 AND parent IN (SELECT child FROM relations WHERE room = ?1 AND parent = ?14)
         ) AS parents CROSS JOIN relations AS r"
    };
}

impl Store {
    /// Where the relations below `parent` are, of one type or of all, from one end of `span`.
    pub fn children(
        &self,
        room: RoomNumber,
        (parent, generations): (EventHash, Generations),
        rel_type: Option<&str>,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<HistoryIndex>> {
        let sql = match (generations, direction) {
            (Generations::One, Direction::Forward) => in_order!("ASC", children!()),
            (Generations::One, Direction::Backward) => in_order!("DESC", children!()),
            (Generations::Three, Direction::Forward) => {
                in_order!("ASC", descendants!(), with_parents!())
            }
            (Generations::Three, Direction::Backward) => {
                in_order!("DESC", descendants!(), with_parents!())
            }
        };
        let wanted = params![parent, Key(rel_type.unwrap_or_default())];
        self.relations_in(sql, room, span, limit, wanted).map(places)
    }

    /// Where one user's children of `parent` of one type are, the last first.
    pub fn children_by(
        &self,
        room: RoomNumber,
        parent: EventHash,
        rel_type: &str,
        sender: &UserId,
        span: &Span,
        limit: usize,
    ) -> Result<Vec<HistoryIndex>> {
        let sql = in_order!("DESC", "parent = ?14 AND rel_type = ?15 AND sender = ?16");
        let wanted = params![parent, Key(rel_type), Key(sender.as_str())];
        self.relations_in(sql, room, span, limit, wanted).map(places)
    }

    /// The replies in all threads, the last first, each with its root.
    pub fn thread_replies(
        &self,
        room: RoomNumber,
        span: &Span,
        limit: usize,
    ) -> Result<Vec<(HistoryIndex, EventHash)>> {
        let sql = in_order!(
            "DESC",
            "rel_type = 'm.thread'",
            "relations AS r",
            "moved_rows AS moved JOIN relations AS r ON r.parent =
                 (SELECT parent FROM relations WHERE room = ?1 AND log_index = moved.log_index LIMIT 1)"
        );
        self.relations_in(sql, room, span, limit, Vec::new())
    }

    fn relations_in(
        &self,
        sql: &'static str,
        room: RoomNumber,
        Span { places: Range { start, end }, rows, as_of }: &Span,
        limit: usize,
        wanted: Vec<Value>,
    ) -> Result<Vec<(HistoryIndex, EventHash)>> {
        let params = [
            params![room, start.anchor, start.rank, start.row, end.anchor, end.rank, end.row],
            params![rows.start, rows.end, *as_of, limit as u64],
            params![rows.start.max(start.anchor), rows.end.min(end.anchor)],
            wanted,
        ];
        let placed = |(anchor, rank, row, parent)| (HistoryIndex { anchor, rank, row }, parent);
        Ok(self.rows(sql, params.concat())?.into_iter().map(placed).collect())
    }
}

fn places(relations: Vec<(HistoryIndex, EventHash)>) -> Vec<HistoryIndex> {
    relations.into_iter().map(|(place, _)| place).collect()
}
