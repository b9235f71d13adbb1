//! The member events that a lazy-loading device has been sent already.
//!
//! Forgetting one only makes us send it again, which the specification allows ("Lazy-loading room
//! members"). So none of this is saved, and all of it is bounded.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedUserId};
use wade_graph::EventIndex;
use wade_rooms::View;
use wade_store::{change_index::Cursor, rooms::RoomNumber};

use crate::session::Session;

/// At eight bytes each, a device takes at most 32 KiB.
const PER_DEVICE: usize = 4096;
/// Enough for 10,000 devices with 800 members each.
const BYTES_IN_ALL: u64 = 64 << 20;

/// A sorted list, which is copied only when a sync adds to it.
#[derive(Clone, Default)]
pub(super) struct SentMembers(Arc<Vec<(RoomNumber, EventIndex)>>);

impl SentMembers {
    /// Whether the member event is new to the device, which has it from now on.
    pub(super) fn add(&mut self, room: &View, member: EventIndex) -> bool {
        let entry = (room.number(), member);
        let Err(at) = self.0.binary_search(&entry) else { return false };
        match self.0.len() {
            PER_DEVICE => self.0 = vec![entry].into(),
            _ => Arc::make_mut(&mut self.0).insert(at, entry),
        }
        true
    }

    pub(super) fn forget(&mut self, room: &View) {
        Arc::make_mut(&mut self.0).retain(|(number, _)| *number != room.number());
    }
}

type Device = (OwnedUserId, OwnedDeviceId);

/// What each device had after its last answer, with that answer's token.
#[derive(Clone)]
pub(crate) struct SentMembersCache(Arc<Cache<Device, (Cursor, SentMembers), ByBytes>>);

impl Default for SentMembersCache {
    fn default() -> Self {
        Self(Arc::new(Cache::with_weighter(1024, BYTES_IN_ALL, ByBytes)))
    }
}

impl SentMembersCache {
    /// Only a device that comes back with the last answer's token is known to have received it.
    pub(super) fn recall(&self, session: &Session, since: Option<Cursor>) -> SentMembers {
        let last = self.0.get(&device(session)).filter(|(token, _)| since == Some(*token));
        last.map(|(_, sent)| sent).unwrap_or_default()
    }

    pub(super) fn keep(&self, session: &Session, next_batch: Cursor, sent: SentMembers) {
        self.0.insert(device(session), (next_batch, sent));
    }
}

fn device(session: &Session) -> Device {
    (session.user_id.clone(), session.device_id.clone())
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Device, (Cursor, SentMembers)> for ByBytes {
    fn weight(&self, _: &Device, (_, sent): &(Cursor, SentMembers)) -> u64 {
        const ENTRY: usize = 256;
        (ENTRY + sent.0.capacity() * size_of::<(RoomNumber, EventIndex)>()) as u64
    }
}
