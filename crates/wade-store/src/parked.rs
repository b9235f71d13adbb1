//! Events that a peer was told we have, and that wait for a signing key.

use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, UInt};
use serde_json::value::RawValue;
use wade_graph::EventHash;

use crate::{Batch, Error, Result, Store, value::params};

/// One server's copy of an event. Signatures are outside the ID, so another's may differ.
#[derive(Clone, Debug)]
pub struct Ticket {
    pub event: EventHash,
    pub origin: OwnedServerName,
    pub room: OwnedRoomId,
    pub since: MilliSecondsSinceUnixEpoch,
}

impl Store {
    pub fn parked(&self) -> Result<Vec<Ticket>> {
        let ticket = |(event, origin, room, since)| {
            let since = MilliSecondsSinceUnixEpoch(UInt::new_saturating(since));
            Ticket { event, origin, room, since }
        };
        let rows = self.rows("SELECT hash, origin, room_id, since FROM parked", params![])?;
        Ok(rows.into_iter().map(ticket).collect())
    }

    pub fn parked_event(&self, ticket: &Ticket) -> Result<Option<Box<RawValue>>> {
        let sql = "SELECT json FROM parked WHERE hash = ?1 AND origin = ?2";
        let json = self.value(sql, params![ticket.event, &*ticket.origin])?;
        json.map(|json| RawValue::from_string(json).map_err(Error::damaged)).transpose()
    }
}

impl Batch {
    pub fn park(&mut self, ticket: &Ticket, json: &RawValue) {
        let Ticket { event, origin, room, since } = ticket;
        self.push(
            "INSERT INTO parked VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (hash, origin) DO UPDATE SET json = excluded.json",
            params![*event, &**origin, &**room, u64::from(since.0), json.get()],
        );
    }

    pub fn unpark(&mut self, ticket: &Ticket) {
        let sql = "DELETE FROM parked WHERE hash = ?1 AND origin = ?2";
        self.push(sql, params![ticket.event, &*ticket.origin]);
    }
}
