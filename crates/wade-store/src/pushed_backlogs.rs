//! The backlogs that plain peers have acknowledged, and may not have stored.

use std::ops::Range;

use ruma::{OwnedServerName, RoomId, ServerName};

use crate::{Batch, Result, Store, rooms::OutboxIndex, value::params};

impl Store {
    /// Each peer that has one in `room`, and where that begins.
    pub fn pushed_backlogs(&self, room: &RoomId) -> Result<Vec<(OwnedServerName, OutboxIndex)>> {
        let sql = "SELECT destination, start_index FROM pushed_backlogs WHERE room_id = ?1";
        self.rows(sql, params![room])
    }

    pub fn pushed_backlog(
        &self,
        room: &RoomId,
        peer: &ServerName,
    ) -> Result<Option<Range<OutboxIndex>>> {
        let sql = "SELECT start_index, end_index FROM pushed_backlogs
                   WHERE room_id = ?1 AND destination = ?2";
        Ok(self.rows(sql, params![room, peer])?.pop().map(|(start, end)| start..end))
    }
}

impl Batch {
    /// Any backlog that `peer` has already keeps its start, and is extended to the end of `range`.
    pub fn note_pushed_backlog(
        &mut self,
        room: &RoomId,
        peer: &ServerName,
        range: Range<OutboxIndex>,
    ) {
        self.push(
            "INSERT INTO pushed_backlogs VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (room_id, destination) DO UPDATE SET end_index = excluded.end_index",
            params![room, peer, range.start, range.end],
        );
    }

    /// `peer` needs nothing more of its backlog before `end`.
    pub fn confirm_pushed_backlog(&mut self, room: &RoomId, peer: &ServerName, end: OutboxIndex) {
        self.push(
            "UPDATE pushed_backlogs SET start_index = ?3 WHERE room_id = ?1 AND destination = ?2",
            params![room, peer, end],
        );
        self.push(
            "DELETE FROM pushed_backlogs
             WHERE room_id = ?1 AND destination = ?2 AND start_index >= end_index",
            params![room, peer],
        );
    }
}
