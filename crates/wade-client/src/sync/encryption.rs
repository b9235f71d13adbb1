//! What a sync tells a device for end-to-end encryption. Everything here blocks.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::value::RawValue;
use wade_encryption::{
    DeviceListChanges, DeviceLists, Encryption, Handover, KeyStock, OneTimeKeys, PartialRooms,
    ToDevice, Window,
};
use wade_poll::Snapshot;
use wade_rooms::Result;
use wade_store::{
    StreamPosition,
    change_index::{Kind, Kinds},
    encryption::Received,
};

use crate::{reading::Unsent, session::Session};

pub(crate) struct EncryptionSync {
    device_lists: DeviceLists,
    one_time_keys: OneTimeKeys,
    to_device: ToDevice,
}

#[derive(Serialize)]
pub(super) struct ToDeviceSection {
    pub events: Vec<Box<RawValue>>,
    /// For the end of the device's next token.
    #[serde(skip)]
    pub unsent: Unsent,
}

/// The counts are in every answer, because some clients take a missing one for zero.
#[derive(Serialize)]
pub(super) struct KeysSection {
    pub device_lists: DeviceListChanges,
    device_one_time_keys_count: BTreeMap<String, u32>,
    device_unused_fallback_key_types: Vec<String>,
}

impl EncryptionSync {
    pub(crate) fn new(encryption: &Encryption) -> Self {
        let Encryption { device_lists, one_time_keys, to_device, .. } = encryption.clone();
        Self { device_lists, one_time_keys, to_device }
    }

    /// The messages after those that were `received`. The device's next token must have the snapshot's
    /// position, and the section's `unsent`.
    pub(super) fn to_device(
        &self,
        snapshot: &Snapshot,
        session: &Session,
        received: Received,
    ) -> Result<ToDeviceSection> {
        let device = (&*session.user_id, &*session.device_id);
        let Handover { mut events, last, unsent_from } =
            self.to_device.messages(device, received, snapshot.now.position)?;
        events.retain(|event| !session.servers.denies_sender_of(event.get()));
        let unsent =
            Unsent { to_device_from: unsent_from, last_to_device: last, ..Unsent::default() };
        Ok(ToDeviceSection { events, unsent })
    }

    pub(super) fn keys(
        &self,
        snapshot: &Snapshot,
        session: &Session,
        since: Option<StreamPosition>,
        partial_rooms: PartialRooms,
    ) -> Result<KeysSection> {
        let (user, until) = (&*session.user_id, snapshot.now.position);
        let changes =
            since.map(|since| self.changes(snapshot, Window { user, since, until, partial_rooms }));
        let KeyStock { counts, unused_fallback } =
            self.one_time_keys.stock(user, &session.device_id)?;
        Ok(KeysSection {
            device_lists: changes.transpose()?.unwrap_or_default(),
            device_one_time_keys_count: counts,
            device_unused_fallback_key_types: unused_fallback,
        })
    }

    fn changes(&self, snapshot: &Snapshot, window: Window<'_>) -> Result<DeviceListChanges> {
        let mut rooms = snapshot.changed.rooms.clone();
        if snapshot.changed.user.has(Kind::Memberships) {
            let moved =
                snapshot.rooms.by_id.iter().filter(|(_, room)| room.record.position > window.since);
            rooms.extend(moved.map(|(id, _)| (id.clone(), Kinds::ALL)));
        }
        if window.partial_rooms == PartialRooms::NewlyShown {
            rooms.extend(snapshot.rooms.by_id.keys().map(|id| (id.clone(), Kinds::ALL)));
        }
        self.device_lists.changes(window, snapshot.changed.user, rooms)
    }
}
