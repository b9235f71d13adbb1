//! How far delivery has come with each peer.

use std::collections::HashMap;

use ruma::{OwnedRoomId, OwnedServerName, RoomId};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Result, Store,
    rooms::OutboxIndex,
    value::{Packed, params},
};

/// Where a room's peers are in its outbox.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursors {
    /// A peer has taken all before this that it is entitled to.
    pub taken: HashMap<OwnedServerName, OutboxIndex>,
    /// From here on we have only another server's word for that.
    pub unconfirmed: HashMap<OwnedServerName, OutboxIndex>,
}

impl Store {
    pub fn delivery_cursors(&self) -> Result<Vec<(OwnedRoomId, Cursors)>> {
        let rows = self.rows("SELECT room_id, cursors FROM delivery_cursors", params![])?;
        Ok(rows.into_iter().map(|(room, Packed(cursors))| (room, cursors)).collect())
    }
}

impl Batch {
    pub fn set_delivery_cursors(&mut self, room: &RoomId, cursors: &Cursors) {
        self.push(
            "INSERT INTO delivery_cursors VALUES (?1, ?2)
             ON CONFLICT (room_id) DO UPDATE SET cursors = excluded.cursors",
            params![room, Packed(cursors)],
        );
    }
}
