//! The rooms that were made to replace another, whose tombstone may not name them yet.

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn rooms_being_upgraded(&self) -> Result<Vec<OwnedRoomId>> {
        self.values("SELECT DISTINCT predecessor FROM unfinished_upgrades", params![])
    }

    /// Each new room, with its creator.
    pub fn unfinished_upgrades(&self, old: &RoomId) -> Result<Vec<(OwnedRoomId, OwnedUserId)>> {
        let sql = "SELECT room_id, user_id FROM unfinished_upgrades WHERE predecessor = ?1";
        self.rows(sql, params![old])
    }
}

impl Batch {
    pub fn add_unfinished_upgrade(&mut self, new: &RoomId, old: &RoomId, user: &UserId) {
        self.push("INSERT INTO unfinished_upgrades VALUES (?1, ?2, ?3)", params![new, old, user]);
    }

    pub fn remove_unfinished_upgrade(&mut self, new: &RoomId) {
        self.push("DELETE FROM unfinished_upgrades WHERE room_id = ?1", params![new]);
    }
}
