//! What refers to the events of rooms: receipts, transaction IDs, and events not yet taken in.

use std::collections::HashMap;

use ruma::{OwnedDeviceId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::{EventHash, EventIndex, Unverified};
use wade_store::{
    Store,
    parked::Ticket,
    receipts::Receipt,
    rooms::{ClientTransaction, RoomNumber, RoomRecord},
};

use crate::{Error, Result, source::Json, steps::Steps};

/// The rooms that have come over. Whatever is about another is dropped without a note of its own.
pub(super) struct CopiedRooms(HashMap<OwnedRoomId, RoomRecord>);

impl CopiedRooms {
    pub(super) fn read(store: &Store) -> Result<Self> {
        Ok(Self(store.rooms()?.into_iter().map(|room| (room.id.clone(), room)).collect()))
    }

    pub(super) fn get(&self, id: &RoomId) -> Option<&RoomRecord> {
        self.0.get(id)
    }
}

pub(super) fn copy(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    receipts(steps, rooms)?;
    transaction_ids(steps, rooms)?;

    // Synapse has acknowledged these. They are verified and taken in at the first start.
    type Row = (String, OwnedRoomId, OwnedServerName, Json<Box<RawValue>>);
    let sql = "SELECT event_id, room_id, origin, event_json FROM federation_inbound_events_staging
               ORDER BY received_ts, event_id, origin";
    steps.copy("events not yet taken in", sql, |(_, room, origin, Json(json)): Row, batch| {
        let Some(room) = rooms.get(&room) else { return Ok(()) };
        let event = Unverified::parse(room.version, &json).map_err(Error::malformed)?;
        batch.queue_for_key(&Ticket::new(event.hash(), &origin, &room.id), event.json());
        Ok(())
    })
}

fn receipts(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    #[derive(Deserialize)]
    struct Data {
        ts: Option<u64>,
    }
    type Row = (OwnedUserId, OwnedRoomId, bool, Option<String>, String, Json<Data>);
    let sql = "SELECT user_id, room_id, receipt_type = 'm.read.private', thread_id, event_id, data
               FROM receipts_linearized WHERE receipt_type IN ('m.read', 'm.read.private')
               ORDER BY stream_id, room_id, user_id, receipt_type, thread_id";
    steps.copy("receipts", sql, |row: Row, batch| {
        let (user_id, room_id, is_private, thread, event_id, Json(Data { ts })) = row;
        let Some(room) = rooms.get(&room_id).map(|room| room.number) else { return Ok(()) };
        let meta = find(steps.store, room, &event_id)?.map(|it| steps.store.meta(room, it));
        let (log_index, time) = (meta.transpose()?.and_then(|it| it.log_index), ts.unwrap_or(0));
        let receipt = Receipt { room_id, user_id, is_private, thread, event_id, log_index, time };
        batch.set_receipt(&receipt, None);
        Ok(())
    })
}

/// A client whose answer was lost when Synapse stopped sends its message again.
fn transaction_ids(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    type Row = (String, OwnedRoomId, OwnedUserId, OwnedDeviceId, String, String);
    let sql = "SELECT t.event_id, t.room_id, t.user_id, t.device_id, t.txn_id,
                  COALESCE('redact/' || r.redacts, 'send/' || e.type)
               FROM event_txn_id_device_id t JOIN events e ON e.event_id = t.event_id
               LEFT JOIN redactions r ON r.event_id = t.event_id ORDER BY t.event_id";
    steps.copy("transaction IDs", sql, |(event, room, user, device, id, scope): Row, batch| {
        if let Some(room) = rooms.get(&room).map(|room| room.number)
            && let Some(event) = find(steps.store, room, &event)?
        {
            let made_by = ClientTransaction { user, device, scope, id: id.into() };
            batch.add_transaction(room, event, made_by);
        }
        Ok(())
    })
}

fn find(store: &Store, room: RoomNumber, id: &str) -> Result<Option<EventIndex>> {
    Ok(EventHash::parse(id).map(|hash| store.index_of(room, hash)).transpose()?.flatten())
}
