//! The member events that a lazy-loading device has been sent already.
//!
//! Forgetting one only makes us send it again, which the specification allows ("Lazy-loading room
//! members"). So none of this is saved, and all of it is bounded.

use std::{collections::BTreeMap, sync::Arc};

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, RoomId};
use wade_graph::EventIndex;
use wade_store::change_index::Cursor;

use crate::session::Session;

/// At four bytes each. In a busier room the list starts afresh from time to time.
const PER_ROOM: usize = 2048;
/// Enough for 10,000 devices that are each in a busy room and twenty quiet ones.
const BYTES_IN_ALL: u64 = 128 << 20;

/// A sorted list for one room, which is copied only when a sync adds to it.
#[derive(Clone, Default)]
pub(super) struct SentInRoom(Arc<Vec<EventIndex>>);

impl SentInRoom {
    /// Whether the member event is new to the device, which has it from now on.
    pub(super) fn add(&mut self, member: EventIndex) -> bool {
        let Err(at) = self.0.binary_search(&member) else { return false };
        match self.0.len() {
            PER_ROOM => self.0 = vec![member].into(),
            _ => Arc::make_mut(&mut self.0).insert(at, member),
        }
        true
    }

    fn weight(&self) -> usize {
        const ENTRY: usize = 160;
        ENTRY + self.0.capacity() * size_of::<EventIndex>()
    }
}

/// The same for all of a device's rooms. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct SentMembers {
    rooms: Arc<BTreeMap<Arc<OwnedRoomId>, SentInRoom>>,
    /// Roughly the bytes of memory that it holds.
    pub weight: usize,
}

impl SentMembers {
    pub(super) fn in_room(&self, id: &RoomId) -> SentInRoom {
        self.rooms.get(&id.to_owned()).cloned().unwrap_or_default()
    }

    pub(super) fn set(&mut self, id: &RoomId, sent: SentInRoom) {
        let id = Arc::new(id.to_owned());
        if self.rooms.get(&id).map_or(sent.0.is_empty(), |old| Arc::ptr_eq(&old.0, &sent.0)) {
            return;
        }
        self.weight += sent.weight();
        let old = Arc::make_mut(&mut self.rooms).insert(id, sent);
        self.weight -= old.map_or(0, |old| old.weight());
    }
}

pub(super) type Device = (OwnedUserId, OwnedDeviceId);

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

pub(super) fn device(session: &Session) -> Device {
    (session.user_id.clone(), session.device_id.clone())
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Device, (Cursor, SentMembers)> for ByBytes {
    fn weight(&self, _: &Device, (_, sent): &(Cursor, SentMembers)) -> u64 {
        const ENTRY: usize = 512;
        (ENTRY + sent.weight) as u64
    }
}
