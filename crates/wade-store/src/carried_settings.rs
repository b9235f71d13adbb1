//! The rooms into which a user's settings have followed from a predecessor.

use ruma::{RoomId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn has_carried_settings(&self, user: &UserId, room: &RoomId) -> Result<bool> {
        let sql = "SELECT 1 FROM carried_settings WHERE user_id = ?1 AND room_id = ?2";
        Ok(self.value::<i64>(sql, params![user, room])?.is_some())
    }
}

impl Batch {
    pub fn add_carried_settings(&mut self, user: &UserId, room: &RoomId) {
        let sql = "INSERT INTO carried_settings VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![user, room]);
    }
}
