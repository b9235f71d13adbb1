//! The rooms that have been compared with their peers since the database may last have gone back.
//!
//! After a start, a room's users wait for that comparison. A standby that takes over need not make
//! them wait again, if a predecessor in its [`Succession`](crate::Succession) has made it.

use ruma::RoomId;

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn is_checked(&self, room: &RoomId) -> Result<bool> {
        let Some(succession) = self.database.succession() else { return Ok(false) };
        let sql = "SELECT succession FROM checked_rooms WHERE room_id = ?1";
        Ok(self.value(sql, params![room])? == Some(succession.0))
    }

    pub async fn mark_as_checked(&self, room: &RoomId) -> Result<()> {
        let Some(succession) = self.database.succession() else { return Ok(()) };
        let mut batch = Batch::default();
        batch.push(
            "INSERT INTO checked_rooms VALUES (?1, ?2)
             ON CONFLICT (room_id) DO UPDATE SET succession = excluded.succession",
            params![room, succession.0],
        );
        self.commit(batch).await.map(drop)
    }
}
