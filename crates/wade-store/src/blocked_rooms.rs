//! The rooms that an admin has closed to this server's users. They need not be here.

use ruma::{OwnedUserId, RoomId, UserId};

use crate::{Batch, Result, Store, ledger_entry::Entry, value::params};

impl Store {
    /// The admin who blocked the room, if it is blocked.
    pub fn blocker_of(&self, room: &RoomId) -> Result<Option<OwnedUserId>> {
        self.value("SELECT blocker FROM blocked_rooms WHERE room_id = ?1", params![room])
    }
}

impl Batch {
    pub fn block_room(&mut self, room: &RoomId, blocker: &UserId) {
        self.entries.push(Entry::RoomBlocked(room.to_owned(), Some(blocker.to_owned())));
        let sql = "INSERT INTO blocked_rooms VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, blocker]);
    }

    pub fn unblock_room(&mut self, room: &RoomId) {
        self.entries.push(Entry::RoomBlocked(room.to_owned(), None));
        self.push("DELETE FROM blocked_rooms WHERE room_id = ?1", params![room]);
    }
}
