//! Events that a peer was told we have, and that wait for their parents or auth events.

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Body, EventHash, Pdu, Verified};

use super::RoomNumber;
use crate::{
    Batch, Error, Result, Store,
    tables::NamedTable,
    value::{pack, unpack},
};

#[derive(Debug)]
pub struct PendingRecord {
    pub event: Verified,
    pub origin: OwnedServerName,
}

pub(super) fn pack_pending(event: &Verified, origin: &ServerName) -> Vec<u8> {
    pack(&(event.hash(), origin.as_str(), event.body() == Body::Intact, event.json().get()))
}

pub(super) fn pending_record(bytes: &[u8]) -> Result<PendingRecord> {
    let (hash, origin, intact, json): (_, &str, _, _) = unpack(bytes)?;
    let origin = origin.try_into().map_err(Error::damaged)?;
    let pdu = Pdu::from_storage(hash, json).map_err(Error::damaged)?;
    let body = if intact { Body::Intact } else { Body::Redacted };
    #[expect(clippy::disallowed_methods, reason = "it was verified before it was stored")]
    let event = Verified::from_storage(pdu, body);
    Ok(PendingRecord { event, origin })
}

impl Store {
    pub fn pending(&self, room: RoomNumber) -> Result<Vec<PendingRecord>> {
        self.all_named(NamedTable::Pending, room)?.map(|bytes| pending_record(&bytes)).collect()
    }

    pub fn pending_event(
        &self,
        room: RoomNumber,
        hash: EventHash,
    ) -> Result<Option<PendingRecord>> {
        self.named(NamedTable::Pending, room, &hash.0)?
            .map(|bytes| pending_record(&bytes))
            .transpose()
    }
}

impl Batch {
    pub fn set_pending(&mut self, room: RoomNumber, event: &Verified, origin: &ServerName) {
        let record = pack_pending(event, origin);
        self.changes.set(NamedTable::Pending, room, &event.hash().0, Some(record));
    }

    pub fn remove_pending(&mut self, room: RoomNumber, hash: EventHash) {
        self.changes.set(NamedTable::Pending, room, &hash.0, None);
    }
}
