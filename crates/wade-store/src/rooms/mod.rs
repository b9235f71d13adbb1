//! The tables of rooms. Only a room's writer writes to them.

mod events;
mod log;
mod memberships;
mod outbox;
mod pending;
mod speakers;
mod standings;
mod transactions;

use std::ops::Range;

use ruma::{OwnedRoomId, RoomId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wade_graph::{EventHash, EventIndex, RoomVersion};

pub use self::{
    events::{EventRecord, Found, Summary},
    log::{Display, LogIndex, LogRow, Mark},
    memberships::{MembershipRecord, Outside},
    outbox::{OutboxIndex, Span},
    pending::PendingRecord,
    speakers::{Speaker, Utterance},
    standings::{Footing, Judgement, Provisional, Standing, Verdict},
    transactions::ClientTransaction,
};
use crate::{
    Batch, Error, Result, Store,
    value::{Packed, column_type, params},
};

const KEY_BITS: u32 = 40;

/// A room's number on this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoomNumber(pub u32);

column_type!(RoomNumber as Integer: |room| room.0.into(), |n| n.try_into().ok().map(Self));
column_type!(EventIndex as Integer: |index| index.0.into(), |n| n.try_into().ok().map(Self));
column_type!(EventHash as Blob: |hash| hash.0.into(), |bytes| bytes.try_into().ok().map(Self));

impl RoomNumber {
    fn key(self, within: impl Into<u64>) -> u64 {
        u64::from(self.0) << KEY_BITS | within.into()
    }

    fn keys(self) -> Range<u64> {
        self.key(0_u64)..self.key(0_u64) + (1 << KEY_BITS)
    }

    fn of_key(key: u64) -> Self {
        Self((key >> KEY_BITS) as u32)
    }
}

/// The low half of an event's key.
fn index_of(key: u64) -> EventIndex {
    EventIndex(key as u32)
}

#[derive(Clone, Debug)]
pub struct RoomRecord {
    pub number: RoomNumber,
    pub id: OwnedRoomId,
    pub version: RoomVersion,
}

impl Store {
    pub fn rooms(&self) -> Result<Vec<RoomRecord>> {
        let rows = self.rows("SELECT room, room_id, version FROM rooms", params![])?;
        let record = |(number, id, version): (_, _, String)| {
            Ok(RoomRecord { number, id, version: version.parse().map_err(Error::damaged)? })
        };
        rows.into_iter().map(record).collect()
    }

    /// A number above every room's, and above whatever an interrupted import left behind.
    pub fn unused_room_number(&self) -> Result<RoomNumber> {
        let highest = |sql| self.value::<Option<u64>>(sql, params![]).map(Option::flatten);
        let listed = highest("SELECT MAX(room) FROM rooms")?.unwrap_or(0) as u32;
        let used = RoomNumber::of_key(highest("SELECT MAX(key) FROM events")?.unwrap_or(0));
        Ok(RoomNumber(listed.max(used.0) + 1))
    }

    pub fn room_note<T: DeserializeOwned>(
        &self,
        room: RoomNumber,
        name: &str,
    ) -> Result<Option<T>> {
        let sql = "SELECT note FROM room_notes WHERE room = ?1 AND name = ?2";
        Ok(self.value(sql, params![room, name])?.map(|Packed(note)| note))
    }
}

impl Batch {
    pub fn add_room(&mut self, number: RoomNumber, id: &RoomId, version: RoomVersion) {
        let params = params![number, id, version.id().as_str()];
        self.push("INSERT INTO rooms VALUES (?1, ?2, ?3)", params);
    }

    pub fn set_room_note(&mut self, room: RoomNumber, name: &str, note: &impl Serialize) {
        self.push(
            "INSERT INTO room_notes VALUES (?1, ?2, ?3)
             ON CONFLICT (room, name) DO UPDATE SET note = excluded.note",
            params![room, name, Packed(note)],
        );
    }

    /// Removes the graph of a room that no user or peer has been told about.
    pub fn erase_unannounced_room(&mut self, room: RoomNumber) {
        for sql in [
            "DELETE FROM events WHERE key >= ?1 AND key < ?2",
            "DELETE FROM event_ids WHERE key >= ?1 AND key < ?2",
            "DELETE FROM auth_edges WHERE key >= ?1 AND key < ?2",
            "DELETE FROM standings WHERE key >= ?1 AND key < ?2",
            "DELETE FROM state_nodes WHERE key >= ?1 AND key < ?2",
            "DELETE FROM redactions WHERE key >= ?1 AND key < ?2",
        ] {
            self.push(sql, params![room.keys().start, room.keys().end]);
        }
        self.push("DELETE FROM log WHERE room = ?1", params![room]);
        self.push("DELETE FROM room_notes WHERE room = ?1", params![room]);
    }
}
