//! The room aliases on this server.

use std::ops::Range;

use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId, RoomAliasId, RoomId, UserId};

use crate::{Batch, Result, Store, StreamPosition, value::params};

#[derive(Clone, Debug)]
pub struct Alias {
    pub room_id: OwnedRoomId,
    pub creator: OwnedUserId,
}

/// A time during which an alias led to a room.
#[derive(Clone, Debug)]
pub struct AliasSpan {
    pub alias: OwnedRoomAliasId,
    pub added: StreamPosition,
    /// `None` if it still does.
    pub removed: Option<StreamPosition>,
}

impl Store {
    /// The room to which the aliases of `room` have followed an upgrade.
    pub fn followed_upgrade(&self, room: &RoomId) -> Result<Option<OwnedRoomId>> {
        self.value("SELECT successor FROM followed_upgrades WHERE room_id = ?1", params![room])
    }

    pub fn alias(&self, alias: &RoomAliasId) -> Result<Option<Alias>> {
        let sql = "SELECT room_id, creator FROM aliases WHERE alias = ?1";
        Ok(self.row(sql, params![alias])?.map(|(room_id, creator)| Alias { room_id, creator }))
    }

    pub fn aliases_of(&self, room: &RoomId) -> Result<Vec<OwnedRoomAliasId>> {
        self.values("SELECT alias FROM aliases WHERE room_id = ?1 ORDER BY alias", params![room])
    }

    /// The aliases that led to a room at any time after one position and before another.
    pub fn alias_spans(
        &self,
        room: &RoomId,
        positions: &Range<StreamPosition>,
    ) -> Result<Vec<AliasSpan>> {
        let sql = "SELECT alias, added, removed FROM former_aliases
                   WHERE room_id = ?1 AND removed > ?2 AND added < ?3
                   UNION ALL SELECT alias, added, NULL FROM aliases WHERE room_id = ?1 AND added < ?3";
        let rows = self.rows(sql, params![room, positions.start, positions.end])?.into_iter();
        Ok(rows.map(|(alias, added, removed)| AliasSpan { alias, added, removed }).collect())
    }
}

impl Batch {
    /// The batch ends in a conflict if the alias is taken.
    pub fn add_alias(&mut self, alias: &RoomAliasId, room: &RoomId, creator: &UserId) {
        let sql = "INSERT INTO aliases VALUES (?1, ?2, ?3, ?4)";
        self.push_at_position(sql, params![alias, room, creator]);
    }

    pub fn move_aliases(&mut self, from: &RoomId, to: &RoomId) {
        self.retire_aliases_of(from);
        let sql = "UPDATE aliases SET room_id = ?2, added = ?3 WHERE room_id = ?1";
        self.push_at_position(sql, params![from, to]);
        self.push(
            "INSERT INTO followed_upgrades VALUES (?1, ?2)
             ON CONFLICT (room_id) DO UPDATE SET successor = excluded.successor",
            params![from, to],
        );
    }

    /// For a room that has just been made: its aliases count for its first events too.
    pub fn backdate_aliases_of(&mut self, room: &RoomId) {
        self.push("UPDATE aliases SET added = 0 WHERE room_id = ?1", params![room]);
    }

    pub fn remove_alias(&mut self, alias: &RoomAliasId) {
        self.push_at_position(
            "INSERT INTO former_aliases SELECT room_id, alias, added, ?2 FROM aliases WHERE alias = ?1",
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
            "INSERT INTO former_aliases SELECT room_id, alias, added, ?2 FROM aliases WHERE room_id = ?1",
            params![room],
        );
    }
}
