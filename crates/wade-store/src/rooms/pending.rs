//! Events that a peer was told we have, and that wait for their parents or auth events.

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Body, EventHash, Pdu, Verified};

use super::RoomNumber;
use crate::{Batch, Error, Result, Store, value::params};

#[derive(Debug)]
pub struct PendingRecord {
    pub event: Verified,
    pub origin: OwnedServerName,
}

impl Store {
    pub fn pending(&self, room: RoomNumber) -> Result<Vec<PendingRecord>> {
        let sql = "SELECT hash, origin, intact, json FROM pending WHERE room = ?1";
        let record = |(hash, origin, intact, json)| {
            let pdu = Pdu::from_storage(hash, json).map_err(Error::damaged)?;
            let body = if intact { Body::Intact } else { Body::Stripped };
            Ok(PendingRecord { event: Verified::from_storage(pdu, body), origin })
        };
        self.rows(sql, params![room])?.into_iter().map(record).collect()
    }
}

impl Batch {
    pub fn set_pending(&mut self, room: RoomNumber, event: &Verified, origin: &ServerName) {
        self.push(
            "INSERT INTO pending VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room, hash) DO UPDATE SET intact = excluded.intact, json = excluded.json",
            params![room, event.hash(), origin, event.body() == Body::Intact, event.json().get()],
        );
    }

    pub fn remove_pending(&mut self, room: RoomNumber, hash: EventHash) {
        self.push("DELETE FROM pending WHERE room = ?1 AND hash = ?2", params![room, hash]);
    }
}
