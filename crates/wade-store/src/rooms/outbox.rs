//! The events that this server must push, and to whom.

use std::{collections::HashMap, ops::Range};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

use super::RoomNumber;
use crate::{
    Batch, Result, Store,
    value::{Packed, column_type, params},
};

/// A position in a room's outbox, counting from zero without gaps.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OutboxIndex(pub u32);

column_type!(OutboxIndex as Integer: |index| index.0.into(), |n| n.try_into().ok().map(Self));

/// A stretch of the outbox to which one server is entitled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: OutboxIndex,
    /// `None` while the server is in the room.
    pub end: Option<OutboxIndex>,
}

/// Where a room's peers are in its outbox.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursors {
    /// A peer has taken all before this that it is entitled to.
    pub taken: HashMap<OwnedServerName, OutboxIndex>,
    /// From here on we have only another server's word for that.
    pub unconfirmed: HashMap<OwnedServerName, OutboxIndex>,
}

impl Store {
    pub fn outbox(&self, room: RoomNumber, range: Range<OutboxIndex>) -> Result<Vec<EventIndex>> {
        let sql = "SELECT event FROM outbox WHERE key >= ?1 AND key < ?2 ORDER BY key";
        self.values(sql, params![room.key(range.start.0), room.key(range.end.0)])
    }

    pub fn last_place_in_outbox(&self, room: RoomNumber) -> Result<Option<OutboxIndex>> {
        let sql =
            "SELECT key - ?1 FROM outbox WHERE key >= ?1 AND key < ?2 ORDER BY key DESC LIMIT 1";
        self.value(sql, params![room.keys().start, room.keys().end])
    }

    /// The last place of `event`. It costs time in proportion to what has been queued since.
    pub fn place_in_outbox(
        &self,
        room: RoomNumber,
        event: EventIndex,
    ) -> Result<Option<OutboxIndex>> {
        let sql = "SELECT key - ?1 FROM outbox WHERE key >= ?1 AND key < ?2 AND event = ?3
                   ORDER BY key DESC LIMIT 1";
        self.value(sql, params![room.keys().start, room.keys().end, event])
    }

    pub fn destinations(&self, room: RoomNumber) -> Result<Vec<(OwnedServerName, Vec<Span>)>> {
        let rows =
            self.rows("SELECT server_name, spans FROM audience WHERE room = ?1", params![room])?;
        Ok(rows.into_iter().map(|(server, Packed(spans))| (server, spans)).collect())
    }
}

impl Batch {
    pub fn add_to_outbox(&mut self, room: RoomNumber, at: OutboxIndex, event: EventIndex) {
        self.push("INSERT INTO outbox VALUES (?1, ?2)", params![room.key(at.0), event]);
    }

    pub fn set_destinations(&mut self, room: RoomNumber, server: &ServerName, spans: &[Span]) {
        self.push(
            "INSERT INTO audience VALUES (?1, ?2, ?3)
             ON CONFLICT (room, server_name) DO UPDATE SET spans = excluded.spans",
            params![room, server, Packed(spans)],
        );
    }
}
