//! Putting the messages of one request or EDU into local devices' inboxes. This blocks.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{DeviceId, ID_MAX_BYTES, OwnedDeviceId, OwnedUserId, UserId};
use serde_json::{json, value::RawValue};
use wade_http::Result;
use wade_limits::{Exceeded, encryption as limits};
use wade_store::{Batch, Store, encryption::Inboxes};

use crate::{json, peers::Peers};

/// Begins the source of a message from a server that shares no room with us.
pub(super) const STRANGER: &str = "stranger ";

pub(super) struct Messages<'m> {
    pub sender: &'m UserId,
    pub event_type: &'m str,
    /// The content for each device of each user.
    pub contents: &'m RawValue,
    pub is_from_stranger: bool,
}

#[derive(Default)]
pub(super) struct Deposits {
    pub batch: Batch,
    /// What they add to the disk.
    pub stored_bytes: usize,
    /// What the devices will be sent.
    pub copied_bytes: usize,
    /// What they add for devices that have too much waiting from strangers.
    pub overflow_bytes: usize,
    /// For each user, one of the devices that were addressed and do not exist.
    pub unknown: BTreeMap<OwnedUserId, OwnedDeviceId>,
    inboxes: Inboxes,
    overflow: Option<Exceeded>,
    is_welcome_anywhere: bool,
}

/// A recipient or a content that is malformed is passed over alone. Any member of a room can have
/// clients address an odd device, and the others must get their keys all the same.
pub(super) fn deposits(store: &Store, peers: &Peers, messages: &Messages<'_>) -> Result<Deposits> {
    let mut users = BTreeSet::new();
    json::each_field(messages.contents.get(), |user, _| {
        users.extend(OwnedUserId::try_from(user).ok().filter(|it| peers.is_local(it)));
        Ok(())
    })?;
    let mut unserved = store.device_ids(users.iter().map(|user| &**user))?;
    let mut deposits = Deposits::default();
    json::each_field(messages.contents.get(), |user, contents| {
        let Ok(user) = <&UserId>::try_from(user) else { return Ok(()) };
        let Some(devices) = unserved.remove(user) else { return Ok(()) };
        let mut devices = BTreeMap::from_iter(devices.into_iter().map(|device| (device, None)));
        let mut for_all = None;
        json::each_field(contents.get(), |device, content| {
            if device == "*" {
                for_all = Some(content);
            } else if let Some(own) = devices.get_mut(<&DeviceId>::from(device)) {
                *own = Some(content);
            } else if (1..=ID_MAX_BYTES).contains(&device.len()) {
                deposits.unknown.insert(user.to_owned(), device.into());
            }
            Ok(())
        })?;
        let mut others = Vec::new();
        for (device, content) in devices {
            match content {
                Some(content) => deposits.add(store, messages, user, &[device], content)?,
                None => others.push(device),
            }
        }
        for_all.map_or(Ok(()), |content| deposits.add(store, messages, user, &others, content))
    })?;
    deposits.batch.add_to_device(std::mem::take(&mut deposits.inboxes));
    match deposits.overflow.take() {
        Some(refusal) if !deposits.is_welcome_anywhere => Err(refusal.into()),
        _ => Ok(deposits),
    }
}

impl Deposits {
    fn add(
        &mut self,
        store: &Store,
        messages: &Messages<'_>,
        user: &UserId,
        devices: &[OwnedDeviceId],
        content: &RawValue,
    ) -> Result<()> {
        if devices.is_empty() || !json::is_shallow_object(content) {
            return Ok(());
        }
        let (event_type, sender) = (json!(messages.event_type), json!(messages.sender));
        let event = format!(r#"{{"type":{event_type},"sender":{sender},"content":{content}}}"#);
        let mut source = String::new();
        if messages.is_from_stranger {
            source = format!("{STRANGER}{}", messages.sender);
            let mut full = 0;
            for device in devices {
                let (mut own, mut all) = (event.len(), event.len());
                for (other, bytes) in store.to_device_bytes(user, device, STRANGER)? {
                    own += if other == source { bytes as usize } else { 0 };
                    all += bytes as usize;
                }
                match limits::TO_DEVICE_WAITING_FROM_STRANGERS.check(own, all) {
                    Ok(()) => self.is_welcome_anywhere = true,
                    Err(refusal) => (self.overflow, full) = (Some(refusal), full + 1),
                }
            }
            if full > 0 {
                self.overflow_bytes += event.len() + full * limits::TO_DEVICE_ROW_BYTES;
            }
        }
        self.inboxes.add(user, devices, &source, &event);
        self.stored_bytes += event.len() + devices.len() * limits::TO_DEVICE_ROW_BYTES;
        self.copied_bytes += event.len() * devices.len();
        Ok(())
    }
}
