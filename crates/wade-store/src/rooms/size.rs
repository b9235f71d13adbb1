//! How much space a room takes.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use ruma::{OwnedRoomId, api::Direction};

use super::RoomNumber;
use crate::{Result, Store, tables::Table, value::params};

/// From each table, one out of each of so many equal stretches.
const SAMPLES: u64 = 64;
/// Chooses which. A member that could foresee it would put small events there, and large ones between.
static CHOICE: LazyLock<RandomState> = LazyLock::new(RandomState::new);
/// What an event takes beside its own record: its hash, verdict, log row and index entries.
const BYTES_BESIDE_AN_EVENT: u64 = 80;
/// A relation's row, and its entries in three indexes.
const BYTES_OF_A_RELATION: u64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoomSize {
    pub events: u64,
    /// An estimate.
    pub bytes: u64,
}

impl Store {
    /// It adds up every event, state node, pending event and client's transaction, since a few large
    /// ones would escape a sample. That reads much of the room. A transaction is in an index too.
    pub fn bytes_of_room(&self, room: RoomNumber) -> Result<u64> {
        let sql = "SELECT CAST(COALESCE(SUM(bytes), 0) AS BIGINT) FROM (
                       SELECT SUM(LENGTH(block)) + COUNT(*) * ?4 AS bytes FROM events
                           WHERE key >= ?2 AND key < ?3
                       UNION ALL SELECT SUM(LENGTH(block)) FROM state_nodes WHERE key >= ?2 AND key < ?3
                       UNION ALL SELECT SUM(LENGTH(record)) FROM pending WHERE room = ?1
                       UNION ALL SELECT SUM(2 * OCTET_LENGTH(user_id || device_id || scope || transaction_id)
                                            + COALESCE(LENGTH(unshortened), 0))
                           FROM client_transactions WHERE key >= ?2 AND key < ?3
                       UNION ALL SELECT COUNT(*) * ?5 FROM relations WHERE room = ?1
                   ) AS parts";
        let keys = room.keys();
        let params =
            params![room, keys.start, keys.end, BYTES_BESIDE_AN_EVENT, BYTES_OF_A_RELATION];
        Ok(self.value(sql, params)?.unwrap_or(0))
    }

    /// The part of [`Self::bytes_in_use`] that is no room's history, such as accounts and queues.
    pub fn bytes_beside_history(&self) -> Result<u64> {
        self.database.bytes_beside(&Vec::from_iter(super::purge::tables_of_history()))
    }

    /// What each room takes beside [`Self::room_size`]: events that wait for a key, and receipts.
    pub fn bytes_beside_graphs(&self) -> Result<BTreeMap<OwnedRoomId, u64>> {
        let sql = "SELECT room_id, CAST(SUM(bytes) AS BIGINT) FROM (
                       SELECT room_id, SUM(OCTET_LENGTH(json)) AS bytes FROM parked GROUP BY room_id
                       UNION ALL SELECT room_id, SUM(2 * OCTET_LENGTH(room_id || user_id || thread || event_id))
                           FROM receipts GROUP BY room_id
                   ) AS parts GROUP BY room_id";
        Ok(BTreeMap::from_iter(self.rows::<(OwnedRoomId, u64)>(sql, params![])?))
    }

    /// A quick estimate.
    pub fn room_size(&self, room: RoomNumber) -> Result<RoomSize> {
        let (events, event_bytes) = self.sample(Table::Events, room)?;
        let (_, state_bytes) = self.sample(Table::Nodes, room)?;
        Ok(RoomSize { events, bytes: event_bytes + state_bytes + events * BYTES_BESIDE_AN_EVENT })
    }

    /// How many records have been numbered, and their bytes if the samples are typical.
    fn sample(&self, table: Table, room: RoomNumber) -> Result<(u64, u64)> {
        let all = &mut (0..u64::from(u32::MAX));
        let Some((last, _)) = self.stretch(table, room, all, Direction::Backward, 1)?.pop() else {
            return Ok((0, 0));
        };
        let count = last + 1;
        let samples = SAMPLES.min(count);
        let start = |n| n * count / samples;
        let choose = |n| start(n) + CHOICE.hash_one(n) % (start(n + 1) - start(n));
        let found = self.records(table, room, (0..samples).map(choose))?;
        let bytes: u64 = found.values().map(|record| record.len() as u64).sum();
        Ok((count, bytes * count / samples))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, tests::TestDatabase};

    #[test]
    fn small_events_at_even_intervals_do_not_hide_the_large_ones_between_them() {
        let (database, room, mut batch) = (TestDatabase::sqlite(), RoomNumber(1), Batch::default());
        let store = database.open();
        for number in 0..20 * SAMPLES {
            let bytes = if number % 20 == 0 { 1 } else { 1000 };
            batch.changes.put(Table::Events, room, number, vec![1; bytes]);
        }
        store.commit_blocking(batch).unwrap();
        assert!(store.room_size(room).unwrap().bytes > 10 * SAMPLES * 1000);
    }
}
