//! Receipts for rooms that we have no record of. In a silent room of plain servers nothing else shows
//! that we were in it before we lost a disk.

use std::collections::BTreeMap;

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, ServerName};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_protocol::Extension;

use super::{Inbox, reminders::Sign};

/// Anybody can send them, so only this much of a transaction is read, for so many rooms.
const MAX_BYTES: usize = 64 << 10;
const MAX_ROOMS: usize = 50;

#[derive(Deserialize)]
#[serde(tag = "edu_type", content = "content")]
enum Edu {
    #[serde(rename = "m.receipt")]
    Receipts(BTreeMap<OwnedRoomId, InRoom>),
}

#[derive(Deserialize)]
struct InRoom {
    #[serde(rename = "m.read", default)]
    read: BTreeMap<OwnedUserId, Receipt>,
}

#[derive(Deserialize)]
struct Receipt {
    event_ids: Vec<OwnedEventId>,
}

impl Inbox {
    /// Has our users sought in the unknown rooms that the receipts among `edus` name.
    pub fn look_for_lost_rooms(&self, edus: &[Box<RawValue>], origin: &ServerName) {
        if self.peer_clients.keys.shares(origin, Extension::Heads) {
            return;
        }
        let mut bytes = 0;
        let edus = edus.iter().map(|edu| edu.get()).take_while(|edu| {
            bytes += edu.len();
            bytes <= MAX_BYTES
        });
        let rooms = edus.flat_map(serde_json::from_str).flat_map(|Edu::Receipts(rooms)| rooms);
        for (room, InRoom { read }) in
            rooms.filter(|it| self.rooms.get(&it.0).is_none()).take(MAX_ROOMS)
        {
            let ids = read.into_values().flat_map(|receipt| receipt.event_ids).take(1);
            self.reminders.note_sighting(Sign::Receipt, ids.collect(), &room, origin);
        }
    }
}
