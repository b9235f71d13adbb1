//! Handing a device its messages in a sync.
//!
//! A sync at some position has every message up to that position, so its token acknowledges exactly
//! those. If they are too many for one answer, the rest are first moved to a later position. The
//! token thus needs no part of its own for them, unless the disk is too full for that move, or goes back
//! to before it. For that, a token names the last message that came with it.

use ruma::{DeviceId, UserId};
use serde_json::value::RawValue;
use wade_limits::encryption as limits;
use wade_store::{Batch, Error, Result, StreamPosition, encryption::Received};

use super::ToDevice;

/// How many messages, and how many bytes of them, one sync has when the rest cannot be moved.
const MOST_ON_A_FULL_DISK: (u32, u64) = (100_000, 32 << 20);

/// What one sync gives a device.
#[derive(Default)]
pub struct Handover {
    pub events: Vec<Box<RawValue>>,
    /// The number of the last of them.
    pub last: Option<u64>,
    /// The number of the first message that the sync's token must not acknowledge, if there is one.
    pub unsent_from: Option<u64>,
}

impl ToDevice {
    /// The messages for a sync at `until`. Those that were `received` are removed. This blocks.
    pub fn messages(
        &self,
        (user, device): (&UserId, &DeviceId),
        received: Received,
        until: StreamPosition,
    ) -> Result<Handover> {
        let (store, mut unsent_from) = (&self.store, None);
        let oldest = self
            .oldest
            .get(store, (user, device).into(), || store.oldest_to_device(user, device))?;
        let Some(oldest) = oldest else { return Ok(Handover::default()) };
        let received = store.place_lost_sync(received);
        let imported = match received.imported_until {
            Some(number) if store.has_imported_to_device(user, device, number)? => Some(number),
            _ => None,
        };
        if oldest <= received.until || imported.is_some() {
            let mut batch = Batch::default();
            if let Some(number) = imported {
                batch.remove_imported_to_device(user, device, number);
            }
            batch.remove_to_device(user, device, received);
            store.note_acknowledgement(user, device, received, &mut batch)?;
            if let Err(error) = store.commit_blocking(batch) {
                tracing::warn!(%error, "messages that a device has received are kept until its next sync");
            }
        }

        let (mut messages, next) =
            store.to_device(user, device, received, limits::TO_DEVICE_PER_SYNC)?;
        if let Some((first_too_many, _)) = next.filter(|(_, position)| *position <= until) {
            let mut batch = Batch::default();
            batch.postpone_to_device(user, device, first_too_many);
            match store.commit_blocking(batch) {
                Ok(_) => {}
                // Reading must go on.
                Err(Error::Full) => {
                    let (count, bytes) = MOST_ON_A_FULL_DISK;
                    let (all, next) =
                        store.to_device_within(user, device, received, count, bytes)?;
                    unsent_from =
                        next.filter(|(_, position)| *position <= until).map(|(number, _)| number);
                    messages = all;
                }
                Err(error) => return Err(error),
            }
        }
        messages.retain(|message| message.position <= until);
        let last = messages.last().map(|message| message.number);
        let events = messages.into_iter().map(|message| RawValue::from_string(message.json));
        let events = events.collect::<Result<_, _>>().map_err(Error::damaged)?;
        Ok(Handover { events, last, unsent_from })
    }
}
