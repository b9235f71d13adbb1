//! Events that a peer was told we have, and that wait for a signing key or for their content.

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, RoomId, ServerName, UInt};
use serde_json::value::RawValue;
use wade_graph::EventHash;

use crate::{
    Batch, Error, Result, Store,
    value::{Value, params},
};

/// One server's copy of an event. Signatures are outside the ID, so another's may differ.
#[derive(Clone, Debug)]
pub struct Ticket {
    pub event: EventHash,
    pub origin: OwnedServerName,
    pub room: OwnedRoomId,
    pub since: MilliSecondsSinceUnixEpoch,
}

impl Ticket {
    pub fn new(event: EventHash, origin: &ServerName, room: &RoomId) -> Self {
        let since = MilliSecondsSinceUnixEpoch::now();
        Self { event, origin: origin.to_owned(), room: room.to_owned(), since }
    }

    pub fn age(&self) -> Duration {
        self.since.to_system_time().and_then(|since| since.elapsed().ok()).unwrap_or_default()
    }
}

impl Store {
    pub fn parked(&self) -> Result<Vec<Ticket>> {
        self.tickets("SELECT hash, origin, room_id, since FROM parked", params![])
    }

    pub fn redacted_copies(&self) -> Result<Vec<Ticket>> {
        self.tickets("SELECT hash, origin, room_id, since FROM stripped", params![])
    }

    /// Up to `limit` of those in `room`, in the order of their hashes.
    pub fn redacted_copies_after(
        &self,
        room: &RoomId,
        after: EventHash,
        limit: u64,
    ) -> Result<Vec<Ticket>> {
        let sql = "SELECT hash, origin, room_id, since FROM stripped
                   WHERE hash > ?1 AND room_id = ?2 ORDER BY hash LIMIT ?3";
        self.tickets(sql, params![after, room, limit])
    }

    fn tickets(&self, sql: &'static str, params: Vec<Value>) -> Result<Vec<Ticket>> {
        let ticket = |(event, origin, room, since)| {
            let since = MilliSecondsSinceUnixEpoch(UInt::new_saturating(since));
            Ticket { event, origin, room, since }
        };
        Ok(self.rows(sql, params)?.into_iter().map(ticket).collect())
    }

    pub fn parked_event(&self, ticket: &Ticket) -> Result<Option<Box<RawValue>>> {
        let sql = "SELECT json FROM parked WHERE hash = ?1 AND origin = ?2";
        let json = self.value(sql, params![ticket.event, &*ticket.origin])?;
        json.map(|json| RawValue::from_string(json).map_err(Error::damaged)).transpose()
    }
}

impl Batch {
    pub fn queue_for_key(&mut self, ticket: &Ticket, json: &RawValue) {
        let Ticket { event, origin, room, since } = ticket;
        self.push(
            "INSERT INTO parked VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (hash, origin) DO UPDATE SET json = excluded.json",
            params![*event, &**origin, &**room, u64::from(since.0), json.get()],
        );
    }

    pub fn dequeue(&mut self, ticket: &Ticket) {
        let sql = "DELETE FROM parked WHERE hash = ?1 AND origin = ?2";
        self.push(sql, params![ticket.event, &*ticket.origin]);
    }

    pub fn note_redacted_copy(&mut self, Ticket { event, origin, room, since }: &Ticket) {
        self.push(
            "INSERT INTO stripped VALUES (?1, ?2, ?3, ?4) ON CONFLICT (hash, origin) DO NOTHING",
            params![*event, &**origin, &**room, u64::from(since.0)],
        );
    }

    pub fn forget_redacted_copy(&mut self, ticket: &Ticket) {
        let sql = "DELETE FROM stripped WHERE hash = ?1 AND origin = ?2";
        self.push(sql, params![ticket.event, &*ticket.origin]);
    }
}
