//! Events that a peer was told we have, and that wait on disk until their room has come near them.

use ruma::OwnedServerName;
use wade_graph::{EventHash, Verified};

use super::{
    PendingRecord, RoomNumber,
    pending::{pack_pending, pending_record},
};
use crate::{Batch, Result, Store, value::params};

/// Where an event is in its room's spool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SpoolKey {
    pub place: u64,
    /// No two events have the same, so those of one place stay in the order in which they came.
    pub number: u64,
}

#[derive(Debug)]
pub struct Spooled {
    pub key: SpoolKey,
    pub event: Verified,
    pub origin: OwnedServerName,
}

/// All that one server has in one room's spool.
pub struct SpoolShare {
    pub room: RoomNumber,
    pub origin: OwnedServerName,
    pub bytes: u64,
    pub last_number: u64,
}

impl Store {
    pub fn spool_shares(&self) -> Result<Vec<SpoolShare>> {
        let sql = "SELECT room, origin, CAST(SUM(size) AS BIGINT), MAX(number) FROM spool
                   GROUP BY room, origin";
        let share =
            |(room, origin, bytes, last_number)| SpoolShare { room, origin, bytes, last_number };
        Ok(self.rows(sql, params![])?.into_iter().map(share).collect())
    }

    /// The room in whose spool `event` is.
    pub fn room_spooling(&self, event: EventHash) -> Result<Option<RoomNumber>> {
        let rooms = self.rows("SELECT room FROM spool WHERE hash = ?1 LIMIT 1", params![event])?;
        Ok(rooms.into_iter().next().map(|(room,)| room))
    }

    /// Up to `limit` events in order, starting at `from`, whose places are at most `last_place`.
    pub fn spooled(
        &self,
        room: RoomNumber,
        from: SpoolKey,
        last_place: u64,
        limit: usize,
    ) -> Result<Vec<Spooled>> {
        let sql = "SELECT place, number, record FROM spool
                   WHERE room = ?1 AND (place, number) >= (?2, ?3) AND place <= ?4
                   ORDER BY place, number LIMIT ?5";
        let rows = self.rows(sql, params![room, from.place, from.number, last_place, limit as u64]);
        let spooled = |(place, number, record): (_, _, Vec<u8>)| {
            let PendingRecord { event, origin } = pending_record(&record)?;
            Ok(Spooled { key: SpoolKey { place, number }, event, origin })
        };
        rows?.into_iter().map(spooled).collect()
    }
}

impl Batch {
    pub fn spool(&mut self, room: RoomNumber, Spooled { key, event, origin }: &Spooled) {
        let (size, record) = (event.size() as u64, pack_pending(event, origin));
        let params = params![room, key.place, key.number, &**origin, size, record, event.hash()];
        self.push("INSERT INTO spool VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)", params);
    }

    pub fn unspool(&mut self, room: RoomNumber, key: SpoolKey) {
        let sql = "DELETE FROM spool WHERE room = ?1 AND place = ?2 AND number = ?3";
        self.push(sql, params![room, key.place, key.number]);
    }
}
