//! The index of rooms' logs: which events relate to which, and where dates, words and mentions are.

mod blocks;
mod mentions;
mod ordered_relations;
mod relations;

use std::{collections::BTreeMap, ops::Range};

use wade_graph::EventHash;

pub use self::{
    blocks::BlockSummary,
    ordered_relations::{Generations, Span},
    relations::RelationRow,
};
use crate::{
    Batch, Result, Store, StreamPosition,
    rooms::{LogIndex, RoomNumber},
    value::params,
};

/// Longer blocks mean fewer filters to test, and more events to read for each that matches.
pub const ROWS_PER_BLOCK: u64 = 128;

impl Store {
    /// The stretch of each participation's log that has been indexed.
    pub fn indexed_stretches(&self, room: RoomNumber) -> Result<BTreeMap<u32, Range<LogIndex>>> {
        let sql = "SELECT participation, low, high FROM indexed_stretches WHERE room = ?1";
        let rows = self.rows(sql, params![room])?.into_iter();
        Ok(rows.map(|(participation, low, high)| (participation, low..high)).collect())
    }

    /// Events that are to be indexed again, each with the position at which it changed.
    pub fn changed_events(
        &self,
        room: RoomNumber,
        limit: u64,
    ) -> Result<Vec<(EventHash, StreamPosition)>> {
        let sql = "SELECT event, position FROM changed_events WHERE room = ?1 LIMIT ?2";
        self.rows(sql, params![room, limit])
    }
}

impl Batch {
    pub fn set_indexed_stretch(&mut self, room: RoomNumber, stretch: &Range<LogIndex>) {
        self.push(
            "INSERT INTO indexed_stretches VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (room, participation) DO UPDATE SET low = excluded.low, high = excluded.high",
            params![room, stretch.start.participation(), stretch.start, stretch.end],
        );
    }

    /// Forgets the rows before `end`.
    pub fn trim_index(&mut self, room: RoomNumber, end: LogIndex) {
        let block = end.0 / ROWS_PER_BLOCK;
        self.push("DELETE FROM relations WHERE room = ?1 AND log_index < ?2", params![room, end]);
        self.push("DELETE FROM mentions WHERE room = ?1 AND log_index < ?2", params![room, end]);
        self.push("DELETE FROM log_blocks WHERE room = ?1 AND number < ?2", params![room, block]);
        self.push("DELETE FROM block_kinds WHERE room = ?1 AND number < ?2", params![room, block]);
    }

    pub fn remove_changed_event(&mut self, room: RoomNumber, event: EventHash, at: StreamPosition) {
        let sql = "DELETE FROM changed_events WHERE room = ?1 AND position = ?3 AND event = ?2";
        self.push(sql, params![room, event, at]);
    }
}
