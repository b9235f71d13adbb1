//! What was shown too late for a sync timeline, and when clients were told.

use super::{LogIndex, RoomNumber};
use crate::{Batch, Result, Store, StreamPosition, value::params};

impl Store {
    /// The earliest row that a gap notice after `since` is about, if there has been any.
    pub fn noticed_from(
        &self,
        room: RoomNumber,
        since: StreamPosition,
    ) -> Result<Option<LogIndex>> {
        let sql = "SELECT MIN(first_row) FROM gap_notices WHERE room = ?1 AND position > ?2";
        Ok(self.value(sql, params![room, since])?.flatten())
    }

    /// The rows that were reinstated after `since` and up to `until`, in the order of the log.
    pub fn reinstatements(
        &self,
        room: RoomNumber,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<LogIndex>> {
        let sql = "SELECT DISTINCT log_index FROM reinstatements
                   WHERE room = ?1 AND position > ?2 AND position <= ?3 ORDER BY log_index";
        self.values(sql, params![room, since, until])
    }
}

impl Batch {
    pub fn add_gap_notice(&mut self, room: RoomNumber, first_row: LogIndex) {
        self.push_at_position(
            "INSERT INTO gap_notices (room, first_row, position) VALUES (?1, ?2, ?3)",
            params![room, first_row],
        );
    }

    pub fn add_reinstatement(&mut self, room: RoomNumber, row: LogIndex) {
        self.push_at_position(
            "INSERT INTO reinstatements (room, log_index, position) VALUES (?1, ?2, ?3)
             ON CONFLICT DO NOTHING",
            params![room, row],
        );
    }
}
