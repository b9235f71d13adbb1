//! The rooms in this server's public directory.

use ruma::{OwnedRoomId, RoomId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn published_rooms(&self) -> Result<Vec<OwnedRoomId>> {
        self.values("SELECT room_id FROM published_rooms", params![])
    }

    /// The rooms in the directory of one third-party network, or in those of all.
    pub fn network_rooms(&self, instance_id: Option<&str>) -> Result<Vec<OwnedRoomId>> {
        match instance_id {
            Some(id) => {
                self.values("SELECT room_id FROM network_rooms WHERE instance_id = ?1", params![id])
            }
            None => self.values("SELECT room_id FROM network_rooms", params![]),
        }
    }

    pub fn is_published(&self, room: &RoomId) -> Result<bool> {
        let sql = "SELECT room_id FROM published_rooms WHERE room_id = ?1";
        Ok(self.value::<OwnedRoomId>(sql, params![room])?.is_some())
    }

    pub fn count_published_by(&self, user: &UserId) -> Result<u64> {
        let sql = "SELECT COUNT(*) FROM published_rooms WHERE publisher = ?1";
        Ok(self.value(sql, params![user])?.unwrap_or(0))
    }
}

impl Batch {
    pub fn publish_room(&mut self, room: &RoomId, publisher: &UserId) {
        let sql = "INSERT INTO published_rooms VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, publisher]);
    }

    pub fn set_in_network(&mut self, instance_id: &str, room: &RoomId, is_listed: bool) {
        let sql = match is_listed {
            true => "INSERT INTO network_rooms VALUES (?1, ?2) ON CONFLICT DO NOTHING",
            false => "DELETE FROM network_rooms WHERE instance_id = ?1 AND room_id = ?2",
        };
        self.push(sql, params![instance_id, room]);
    }

    /// Does nothing unless `old` is published.
    pub fn replace_published_room(&mut self, old: &RoomId, new: &RoomId) {
        self.push(
            "UPDATE published_rooms SET room_id = ?2
             WHERE room_id = ?1 AND NOT EXISTS (SELECT 1 FROM published_rooms WHERE room_id = ?2)",
            params![old, new],
        );
        self.unpublish_room(old);
    }

    pub fn unpublish_room(&mut self, room: &RoomId) {
        self.push("DELETE FROM published_rooms WHERE room_id = ?1", params![room]);
    }
}
