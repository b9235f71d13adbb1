//! What users' clients keep on the server, globally or for one room.

use ruma::{OwnedRoomId, RoomId, UserId};
use serde_json::value::RawValue;

use crate::{
    Batch, Result, Store, StreamPosition,
    change_index::Kind,
    value::{column_type, params},
};

#[derive(Clone, Debug)]
pub struct AccountDataRecord {
    /// `None` if it is global.
    pub room_id: Option<OwnedRoomId>,
    pub event_type: String,
    pub content: Box<RawValue>,
}

column_type!(Box<RawValue> as Text:
    |json| json.get().to_owned(), |text| RawValue::from_string(text).ok());

fn scope(room: Option<&RoomId>) -> &str {
    room.map_or("", RoomId::as_str)
}

fn record((room, event_type, content): (String, String, Box<RawValue>)) -> AccountDataRecord {
    AccountDataRecord { room_id: room.try_into().ok(), event_type, content }
}

impl Store {
    pub fn account_data(
        &self,
        user: &UserId,
        room: Option<&RoomId>,
        event_type: &str,
    ) -> Result<Option<Box<RawValue>>> {
        let sql =
            "SELECT content FROM account_data WHERE user_id = ?1 AND room_id = ?2 AND type = ?3";
        self.value(sql, params![user, scope(room), event_type])
    }

    /// All of a user's account data for one room, or all that is global.
    pub fn account_data_in(
        &self,
        user: &UserId,
        room: Option<&RoomId>,
    ) -> Result<Vec<AccountDataRecord>> {
        let sql = "SELECT room_id, type, content FROM account_data
                   WHERE user_id = ?1 AND room_id = ?2";
        Ok(self.rows(sql, params![user, scope(room)])?.into_iter().map(record).collect())
    }

    /// What a user has set after `since`, oldest first.
    pub fn account_data_since(
        &self,
        user: &UserId,
        since: StreamPosition,
    ) -> Result<Vec<AccountDataRecord>> {
        let sql = "SELECT room_id, type, content FROM account_data
                   WHERE user_id = ?1 AND position > ?2 ORDER BY position";
        Ok(self.rows(sql, params![user, since])?.into_iter().map(record).collect())
    }

    /// How many items a user has, and the bytes of their content.
    pub fn account_data_usage(&self, user: &UserId) -> Result<(u64, u64)> {
        let sql = "SELECT COUNT(*), CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM account_data
                   WHERE user_id = ?1";
        Ok(self.row(sql, params![user])?.unwrap_or_default())
    }
}

impl Batch {
    pub fn set_account_data(
        &mut self,
        user: &UserId,
        room: Option<&RoomId>,
        event_type: &str,
        content: &RawValue,
    ) {
        if room.is_none() {
            self.keep_push_settings(user, event_type);
        }
        self.import_account_data(user, room, event_type, content);
    }

    /// Sets it as if it had always been so.
    pub fn import_account_data(
        &mut self,
        user: &UserId,
        room: Option<&RoomId>,
        event_type: &str,
        content: &RawValue,
    ) {
        self.push_at_position(
            "INSERT INTO account_data VALUES (?1, ?2, ?3, ?4, ?6, ?5)
             ON CONFLICT (user_id, room_id, type) DO UPDATE SET
                size = excluded.size, position = excluded.position, content = excluded.content",
            params![user, scope(room), event_type, content.get().len() as u64, content.get()],
        );
        self.touch(user, Kind::AccountData);
    }
}
