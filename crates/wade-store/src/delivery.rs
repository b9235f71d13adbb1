//! How far delivery has come with each peer.

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};

pub use crate::rooms::Cursors;
use crate::{
    Batch, Result, Store,
    rooms::OutboxIndex,
    value::{Packed, params},
};

impl Store {
    pub fn delivery_cursors(&self) -> Result<Vec<(OwnedRoomId, Cursors)>> {
        let rows = self.rows("SELECT room_id, cursors FROM delivery_cursors", params![])?;
        Ok(rows.into_iter().map(|(room, Packed(cursors))| (room, cursors)).collect())
    }

    /// The servers that have refused an event or an EDU, and have not taken it since.
    pub fn refusing_destinations(&self) -> Result<Vec<OwnedServerName>> {
        let sql = "SELECT destination FROM refused_events
                   UNION SELECT destination FROM outgoing_edus WHERE refusals > 0";
        self.values(sql, params![])
    }

    /// The first of a room's events that any server has refused, and has not taken since.
    pub fn first_refused_events(&self, room: &RoomId, limit: u32) -> Result<Vec<OutboxIndex>> {
        let sql = "SELECT DISTINCT outbox_index FROM refused_events WHERE room_id = ?1
                   ORDER BY outbox_index LIMIT ?2";
        self.values(sql, params![room, limit])
    }

    /// The least often refused first.
    pub fn refused_events(
        &self,
        destination: &ServerName,
        limit: u32,
    ) -> Result<Vec<(OwnedRoomId, OutboxIndex)>> {
        let sql = "SELECT room_id, outbox_index FROM refused_events WHERE destination = ?1
                   ORDER BY refusals, outbox_index, room_id LIMIT ?2";
        self.rows(sql, params![destination, limit])
    }
}

impl Batch {
    pub fn note_refused_event(&mut self, by: &ServerName, room: &RoomId, index: OutboxIndex) {
        self.push(
            "INSERT INTO refused_events VALUES (?1, ?2, ?3, 1)
             ON CONFLICT (destination, room_id, outbox_index)
             DO UPDATE SET refusals = refused_events.refusals + 1",
            params![by, room, index],
        );
    }

    pub fn remove_refused_event(&mut self, by: &ServerName, room: &RoomId, index: OutboxIndex) {
        self.push(
            "DELETE FROM refused_events
             WHERE destination = ?1 AND room_id = ?2 AND outbox_index = ?3",
            params![by, room, index],
        );
    }

    pub fn set_delivery_cursors(&mut self, room: &RoomId, cursors: &Cursors) {
        self.push(
            "INSERT INTO delivery_cursors VALUES (?1, ?2)
             ON CONFLICT (room_id) DO UPDATE SET cursors = excluded.cursors",
            params![room, Packed(cursors)],
        );
    }
}
