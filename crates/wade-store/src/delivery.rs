//! How far delivery has come with each peer.

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};

use crate::{Batch, Result, Store, rooms::OutboxIndex, value::params};

impl Store {
    pub fn delivery_cursors(&self) -> Result<Vec<(OwnedRoomId, OwnedServerName, OutboxIndex)>> {
        self.rows("SELECT room_id, server_name, taken FROM delivery_cursors", params![])
    }
}

impl Batch {
    pub fn set_delivery_cursor(&mut self, room: &RoomId, peer: &ServerName, taken: OutboxIndex) {
        self.push(
            "INSERT INTO delivery_cursors VALUES (?1, ?2, ?3)
             ON CONFLICT (room_id, server_name) DO UPDATE SET taken = excluded.taken",
            params![room, peer, taken],
        );
    }
}
