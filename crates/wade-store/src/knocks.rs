//! Knocks that have been sent and not answered.

use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId};

use crate::{
    Batch, Result, Store,
    value::{Packed, params},
};

#[derive(Clone, Debug)]
pub struct BegunKnock {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub resident: OwnedServerName,
    pub id: OwnedEventId,
    /// The signed event, as JSON.
    pub pdu: String,
    /// The servers through which it can be taken back.
    pub via: Vec<OwnedServerName>,
    /// The user's member event when they knocked.
    pub replaces: Option<OwnedEventId>,
}

type Columns = (
    OwnedRoomId,
    OwnedUserId,
    OwnedServerName,
    OwnedEventId,
    String,
    Packed<Vec<OwnedServerName>>,
    Option<OwnedEventId>,
);

fn knock((room, user, resident, id, pdu, Packed(via), replaces): Columns) -> BegunKnock {
    BegunKnock { room, user, resident, id, pdu, via, replaces }
}

impl Store {
    pub fn begun_knocks(&self) -> Result<Vec<BegunKnock>> {
        let sql =
            "SELECT room_id, user_id, resident, event_id, pdu, via, replaces FROM begun_knocks";
        Ok(self.rows(sql, params![])?.into_iter().map(knock).collect())
    }

    pub fn begun_knocks_of(&self, room: &RoomId, user: &UserId) -> Result<Vec<BegunKnock>> {
        let sql = "SELECT room_id, user_id, resident, event_id, pdu, via, replaces
                   FROM begun_knocks WHERE room_id = ?1 AND user_id = ?2";
        Ok(self.rows(sql, params![room, user])?.into_iter().map(knock).collect())
    }
}

impl Batch {
    /// Replaces the user's earlier knock through the same resident.
    pub fn begin_knock(&mut self, knock: BegunKnock) {
        let BegunKnock { room, user, resident, id, pdu, via, replaces } = knock;
        self.push(
            "INSERT INTO begun_knocks VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)
             ON CONFLICT (room_id, user_id, resident) DO UPDATE SET
                event_id = excluded.event_id, pdu = excluded.pdu, via = excluded.via,
                replaces = excluded.replaces",
            params![room, user, resident, id, pdu, Packed(via), replaces],
        );
    }

    pub fn end_knock(&mut self, knock: BegunKnock) {
        let sql = "DELETE FROM begun_knocks
                   WHERE room_id = ?1 AND user_id = ?2 AND resident = ?3 AND event_id = ?4";
        self.push(sql, params![knock.room, knock.user, knock.resident, knock.id]);
    }
}
