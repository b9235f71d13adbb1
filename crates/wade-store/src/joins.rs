//! Joins through other servers that have begun and not ended.

use ruma::{CanonicalJsonObject, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{
    Batch, Result, Store, StreamPosition,
    value::{Packed, column_type, params},
};

#[derive(Clone, Debug)]
pub struct BegunJoin {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub via: Vec<OwnedServerName>,
    pub content: CanonicalJsonObject,
}

column_type!(CanonicalJsonObject as Text:
    |object| serde_json::to_string(&object).expect("it is JSON"),
    |json| serde_json::from_str(&json).ok());

impl Store {
    /// Each with the position at which it began.
    pub fn begun_joins(&self) -> Result<Vec<(BegunJoin, StreamPosition)>> {
        let sql = "SELECT room_id, user_id, via, content, position FROM begun_joins";
        let join =
            |(room, user, Packed(via), content, at)| (BegunJoin { room, user, via, content }, at);
        Ok(self.rows(sql, params![])?.into_iter().map(join).collect())
    }
}

impl Batch {
    pub fn begin_join(&mut self, BegunJoin { room, user, via, content }: BegunJoin) {
        self.push_at_position(
            "INSERT INTO begun_joins VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room_id, user_id) DO UPDATE SET
                via = excluded.via, content = excluded.content, position = excluded.position",
            params![room, user, Packed(via), content],
        );
    }

    pub fn end_join(&mut self, room: &RoomId, user: &UserId) {
        let sql = "DELETE FROM begun_joins WHERE room_id = ?1 AND user_id = ?2";
        self.push(sql, params![room, user]);
    }
}
