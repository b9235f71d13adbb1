//! The rooms into which a user's settings have followed from a predecessor, or have yet to.

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn has_carried_settings(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let sql =
            "SELECT 1 FROM carried_settings WHERE user_id = ?1 AND room_id = ?2 AND is_owed = 0";
        Ok(self.value::<i64>(sql, params![user, room])?.is_some())
    }

    pub fn owed_settings(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId)>> {
        self.rows("SELECT user_id, room_id FROM carried_settings WHERE is_owed = 1", params![])
    }
}

impl Batch {
    pub fn add_owed_settings(&mut self, user: &UserId, room: &RoomId) {
        let sql = "INSERT INTO carried_settings VALUES (?1, ?2, 1)
                   ON CONFLICT (user_id, room_id) DO UPDATE SET is_owed = 1";
        self.push(sql, params![user, room]);
    }

    pub fn remove_owed_settings(&mut self, user: &UserId, room: &RoomId) {
        let sql =
            "DELETE FROM carried_settings WHERE user_id = ?1 AND room_id = ?2 AND is_owed = 1";
        self.push(sql, params![user, room]);
    }

    pub fn add_carried_settings(&mut self, user: &UserId, room: &RoomId) {
        let sql = "INSERT INTO carried_settings VALUES (?1, ?2, 0)
                   ON CONFLICT (user_id, room_id) DO UPDATE SET is_owed = 0";
        self.push(sql, params![user, room]);
    }
}
