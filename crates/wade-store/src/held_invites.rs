//! The invites that came over their server's rate, and that a sync may have passed over.

use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{Batch, Result, Store, change_index::Kind, value::params};

impl Store {
    pub fn held_invites(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId, OwnedEventId)>> {
        self.rows("SELECT user_id, room_id, event_id FROM held_invites", params![])
    }
}

impl Batch {
    /// Does nothing if the invite no longer stands.
    pub fn hold_invite(&mut self, user: &UserId, room: &RoomId, invite: &EventId) {
        self.push(
            "INSERT INTO held_invites SELECT user_id, room_id, event_id FROM memberships
             WHERE user_id = ?1 AND room_id = ?2 AND event_id = ?3
             ON CONFLICT (user_id, room_id) DO UPDATE SET event_id = excluded.event_id",
            params![user, room, invite],
        );
    }

    /// Makes the invite news, if it still stands.
    pub fn release_invite(&mut self, user: &UserId, room: &RoomId, invite: &EventId) {
        let sql = "DELETE FROM held_invites WHERE user_id = ?1 AND room_id = ?2 AND event_id = ?3";
        self.push(sql, params![user, room, invite]);
        self.push_at_position(
            "UPDATE memberships SET position = ?4 WHERE user_id = ?1 AND room_id = ?2 AND event_id = ?3",
            params![user, room, invite],
        );
        self.touch(user, Kind::Memberships);
    }
}
