//! The room aliases on this server.

use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId, RoomAliasId, RoomId, UserId};

use crate::{Batch, Result, Store, StreamPosition, value::params};

#[derive(Clone, Debug)]
pub struct Alias {
    pub room_id: OwnedRoomId,
    pub creator: OwnedUserId,
}

impl Store {
    pub fn alias(&self, alias: &RoomAliasId) -> Result<Option<Alias>> {
        let sql = "SELECT room_id, creator FROM aliases WHERE alias = ?1";
        Ok(self.row(sql, params![alias])?.map(|(room_id, creator)| Alias { room_id, creator }))
    }

    pub fn aliases_of(&self, room: &RoomId) -> Result<Vec<OwnedRoomAliasId>> {
        self.values("SELECT alias FROM aliases WHERE room_id = ?1 ORDER BY alias", params![room])
    }

    /// The aliases that stopped leading to a room after `since`, and when.
    pub fn former_aliases_of(
        &self,
        room: &RoomId,
        since: StreamPosition,
    ) -> Result<Vec<(OwnedRoomAliasId, StreamPosition)>> {
        let sql = "SELECT alias, position FROM former_aliases WHERE room_id = ?1 AND position > ?2";
        self.rows(sql, params![room, since])
    }
}

impl Batch {
    /// The batch ends in a conflict if the alias is taken.
    pub fn add_alias(&mut self, alias: &RoomAliasId, room: &RoomId, creator: &UserId) {
        self.push("INSERT INTO aliases VALUES (?1, ?2, ?3)", params![alias, room, creator]);
    }

    pub fn move_aliases(&mut self, from: &RoomId, to: &RoomId) {
        self.retire_aliases_of(from);
        self.push("UPDATE aliases SET room_id = ?2 WHERE room_id = ?1", params![from, to]);
    }

    pub fn remove_alias(&mut self, alias: &RoomAliasId) {
        self.push_at_position(
            "INSERT INTO former_aliases SELECT room_id, alias, ?2 FROM aliases WHERE alias = ?1
             ON CONFLICT (room_id, alias) DO UPDATE SET position = excluded.position",
            params![alias],
        );
        self.push("DELETE FROM aliases WHERE alias = ?1", params![alias]);
    }

    pub fn remove_aliases_of(&mut self, room: &RoomId) {
        self.retire_aliases_of(room);
        self.push("DELETE FROM aliases WHERE room_id = ?1", params![room]);
    }

    fn retire_aliases_of(&mut self, room: &RoomId) {
        self.push_at_position(
            "INSERT INTO former_aliases SELECT room_id, alias, ?2 FROM aliases WHERE room_id = ?1
             ON CONFLICT (room_id, alias) DO UPDATE SET position = excluded.position",
            params![room],
        );
    }
}
