//! The tables of rooms. Only a room's writer writes to them.

mod closed;
mod erasures;
mod event_meta;
mod events;
mod expiry;
mod grounds;
mod known_hashes;
mod late_rows;
mod log;
mod memberships;
mod moved_rows;
mod outbox;
mod pending;
mod purge;
mod record;
mod roots;
mod sender_order;
mod size;
mod spool;
mod transactions;
mod undelivered;

use ruma::{OwnedRoomId, RoomId};
use serde::{Serialize, de::DeserializeOwned};
use wade_graph::RoomVersion;

pub use self::{
    event_meta::{AuthResult, EventMeta, Provenance, Provisional, Verdict},
    events::{EventRecord, Found},
    grounds::{FullGround, Grounds, PartialGround, StateBefore},
    known_hashes::KnownHashes,
    log::{Display, LogIndex, LogRow, Mark},
    memberships::{MembershipRecord, Outside},
    moved_rows::HistoryIndex,
    outbox::{Cursors, OutboxIndex, Span},
    pending::PendingRecord,
    purge::Purge,
    record::{AuthNumbers, PackedEvent, Summary},
    sender_order::{LastShown, SenderKey},
    size::RoomSize,
    spool::{SpoolKey, SpoolShare, Spooled},
    transactions::ClientTransaction,
};
pub use crate::numbers::RoomNumber;
use crate::numbers::index_of;
use crate::{
    Batch, Error, Result, Store,
    tables::NamedTable,
    value::{pack, params, unpack},
};

#[derive(Clone, Debug)]
pub struct RoomRecord {
    pub number: RoomNumber,
    pub id: OwnedRoomId,
    pub version: RoomVersion,
}

impl Store {
    /// All but the [closed](Self::closed_rooms) ones.
    pub fn rooms(&self) -> Result<Vec<RoomRecord>> {
        let sql = "SELECT room, room_id, version FROM rooms
                   WHERE room NOT IN (SELECT room FROM closed_rooms)";
        let rows = self.rows(sql, params![])?;
        let record = |(number, id, version): (_, _, String)| {
            Ok(RoomRecord { number, id, version: version.parse().map_err(Error::damaged)? })
        };
        rows.into_iter().map(record).collect()
    }

    /// A number above every room's, and above whatever an interrupted import left behind.
    pub fn unused_room_number(&self) -> Result<RoomNumber> {
        Ok(RoomNumber(self.highest_room_in_use()?.map_or(0, |room| room.0) + 1))
    }

    pub fn room_field<T: DeserializeOwned>(
        &self,
        room: RoomNumber,
        name: &str,
    ) -> Result<Option<T>> {
        self.named(NamedTable::Fields, room, name.as_bytes())?
            .map(|field| unpack(&field))
            .transpose()
    }

    /// [`Self::room_field`] for one that may still be in an earlier layout, which the present one
    /// must be unable to read.
    pub fn room_field_or_earlier<T: DeserializeOwned, Earlier: DeserializeOwned>(
        &self,
        room: RoomNumber,
        name: &str,
        upgrade: impl FnOnce(Earlier) -> T,
    ) -> Result<Option<T>> {
        self.named(NamedTable::Fields, room, name.as_bytes())?
            .map(|field| unpack(&field).or_else(|_| unpack(&field).map(upgrade)))
            .transpose()
    }

    /// Removes the graph of a room that no user or peer has been told about. Nothing else may be
    /// committing meanwhile.
    pub fn erase_unannounced_room(&self, room: RoomNumber) -> Result<()> {
        self.tidy()?;
        let mut batch = Batch::default();
        for sql in [
            "DELETE FROM events WHERE key >= ?1 AND key < ?2",
            "DELETE FROM event_hashes WHERE key >= ?1 AND key < ?2",
            "DELETE FROM event_ids WHERE key >= ?1 AND key < ?2",
            "DELETE FROM citers WHERE key >= ?1 AND key < ?2",
            "DELETE FROM marks WHERE key >= ?1 AND key < ?2",
            "DELETE FROM standings WHERE key >= ?1 AND key < ?2",
            "DELETE FROM state_nodes WHERE key >= ?1 AND key < ?2",
            "DELETE FROM redactions WHERE key >= ?1 AND key < ?2",
        ] {
            batch.push(sql, params![room.keys().start, room.keys().end]);
        }
        for sql in [
            "DELETE FROM erasures WHERE room = ?1",
            "DELETE FROM log WHERE room = ?1",
            "DELETE FROM room_notes WHERE room = ?1",
            "DELETE FROM speakers WHERE room = ?1",
            "DELETE FROM swept WHERE room = ?1",
        ] {
            batch.push(sql, params![room]);
        }
        self.commit_blocking(batch)?;
        self.committer.reload();
        self.hashes.clear();
        Ok(())
    }
}

impl Batch {
    pub fn add_room(&mut self, number: RoomNumber, id: &RoomId, version: RoomVersion) {
        let params = params![number, id, version.id().as_str()];
        self.push("INSERT INTO rooms VALUES (?1, ?2, ?3)", params);
    }

    /// What a failed join has left under that version is unlisted, and its number is not used again.
    pub fn set_room_version(&mut self, number: RoomNumber, id: &RoomId, version: RoomVersion) {
        for sql in [
            "INSERT INTO purged_rooms SELECT room, room_id, 1 FROM rooms
             WHERE room <> ?1 AND room_id = ?2 AND version = ?3",
            "DELETE FROM rooms WHERE room <> ?1 AND room_id = ?2 AND version = ?3",
            "UPDATE rooms SET version = ?3 WHERE room = ?1 AND room_id = ?2",
        ] {
            self.push(sql, params![number, id, version.id().as_str()]);
        }
    }

    pub fn remove_room_field(&mut self, room: RoomNumber, name: &str) {
        self.changes.set(NamedTable::Fields, room, name.as_bytes(), None);
    }

    pub fn set_room_field(&mut self, room: RoomNumber, name: &str, field: &impl Serialize) {
        self.changes.set(NamedTable::Fields, room, name.as_bytes(), Some(pack(field)));
    }
}
