//! The room in which each user is sent server notices.

use ruma::{OwnedRoomId, RoomId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn notice_room(&self, user: &UserId) -> Result<Option<OwnedRoomId>> {
        self.value("SELECT room_id FROM notice_rooms WHERE user_id = ?1", params![user])
    }
}

impl Batch {
    pub fn set_notice_room(&mut self, user: &UserId, room: &RoomId) {
        let sql = "INSERT INTO notice_rooms VALUES (?1, ?2)
                   ON CONFLICT (user_id) DO UPDATE SET room_id = excluded.room_id";
        self.push(sql, params![user, room]);
    }
}
