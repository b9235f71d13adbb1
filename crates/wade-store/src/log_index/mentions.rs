//! The rows of a log that are filed under a name.

use std::ops::Range;

use crate::{
    Batch, Result, Store,
    rooms::{LogIndex, RoomNumber},
    value::params,
};

impl Store {
    pub fn mentions(
        &self,
        room: RoomNumber,
        name: &str,
        rows: Range<LogIndex>,
    ) -> Result<Vec<LogIndex>> {
        let sql = "SELECT log_index FROM mentions
                   WHERE room = ?1 AND name = ?2 AND log_index >= ?3 AND log_index < ?4";
        self.values(sql, params![room, name, rows.start, rows.end])
    }
}

impl Batch {
    pub fn add_mention(&mut self, room: RoomNumber, name: &str, row: LogIndex) {
        let sql = "INSERT INTO mentions VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, name, row]);
    }
}
