//! Purged rooms that an old copy of the database has brought back, where that copy may be the only one.
//!
//! Such a room is kept whole and is not [listed](Store::rooms), until it is purged again or reopened.

use ruma::{OwnedRoomId, RoomId};

use super::RoomNumber;
use crate::{Batch, Result, Store, value::params};

impl Store {
    /// Leaves out those that have been purged again.
    pub fn closed_rooms(&self) -> Result<Vec<(RoomNumber, OwnedRoomId)>> {
        let sql = "SELECT room, room_id FROM closed_rooms
                   WHERE room NOT IN (SELECT room FROM purged_rooms) ORDER BY room";
        self.rows(sql, params![])
    }

    pub fn is_closed(&self, room: &RoomId) -> Result<bool> {
        let sql = "SELECT 1 FROM closed_rooms WHERE room_id = ?1";
        Ok(self.value::<i64>(sql, params![room])?.is_some())
    }
}

/// No room may have been loaded yet.
impl Batch {
    pub fn close_room(&mut self, number: RoomNumber, id: &RoomId) {
        let sql = "INSERT INTO closed_rooms VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![number, id]);
        self.push(
            "INSERT INTO closed_memberships
             SELECT user_id, room_id, membership, event_id, departure,
                CASE WHEN forgotten = position THEN 1 ELSE 0 END
             FROM memberships WHERE room_id = ?1 AND outside IS NULL ON CONFLICT DO NOTHING",
            params![id],
        );
        self.remove_memberships_from_graph(id);
    }

    /// Each membership gets a new position, since clients have been told that it had ended.
    pub fn reopen_room(&mut self, id: &RoomId) {
        self.push_at_position(
            "INSERT INTO memberships
             SELECT user_id, room_id, membership, event_id, NULL, departure, ?2, NULL, NULL, NULL
             FROM closed_memberships WHERE room_id = ?1
             ON CONFLICT (user_id, room_id) DO UPDATE SET
                membership = excluded.membership, event_id = excluded.event_id, outside = NULL,
                departure = excluded.departure, position = excluded.position",
            params![id],
        );
        self.push(
            "UPDATE memberships SET forgotten = position WHERE room_id = ?1 AND user_id IN
                (SELECT user_id FROM closed_memberships WHERE room_id = ?1 AND is_forgotten = 1)",
            params![id],
        );
        self.push("DELETE FROM closed_memberships WHERE room_id = ?1", params![id]);
        self.push("DELETE FROM closed_rooms WHERE room_id = ?1", params![id]);
    }

    /// Those who were still in the room get their exits from the ledger.
    pub(crate) fn remove_memberships_from_graph(&mut self, id: &RoomId) {
        self.push("DELETE FROM memberships WHERE room_id = ?1 AND outside IS NULL", params![id]);
    }
}
