//! What a device's last answer leaves for its next: the senders' member events that it has already,
//! and the rooms to wait on. Forgetting costs only bytes and a few reads, so none of this is saved.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, api::client::filter::LazyLoadOptions};
use wade_graph::EventIndex;
use wade_rooms::Room;
use wade_store::StreamPosition;

use super::Ask;

const PER_ROOM: usize = 16_384;
const IN_ALL: u64 = 1 << 20;

/// Cloning either of these costs nothing.
pub(super) type Given = imbl::HashMap<OwnedRoomId, GivenInRoom>;

#[derive(Clone, Default)]
pub(super) struct GivenInRoom(imbl::OrdSet<EventIndex>);

impl GivenInRoom {
    /// Whether the member event is new to the device, which has it from now on.
    pub(super) fn give(&mut self, member: EventIndex) -> bool {
        if self.0.len() == PER_ROOM {
            self.0.clear();
        }
        self.0.insert(member).is_none()
    }
}

type Device = (OwnedUserId, OwnedDeviceId);

#[derive(Clone)]
pub(super) struct LastAnswer {
    pub next_batch: StreamPosition,
    pub given: Given,
    /// All the rooms that the user was in. `None` if the filter left some out.
    pub joined: Option<Arc<[Room]>>,
}

#[derive(Clone)]
pub(crate) struct LastAnswers(Arc<Cache<Device, LastAnswer, ByCount>>);

impl Default for LastAnswers {
    fn default() -> Self {
        Self(Arc::new(Cache::with_weighter(1024, IN_ALL, ByCount)))
    }
}

impl LastAnswers {
    /// Only a device that comes back with the last answer's token is known to have received it.
    pub(super) fn recall(&self, ask: &Ask) -> Option<LastAnswer> {
        let mut last =
            self.0.get(&device(ask)).filter(|last| ask.since == Some(last.next_batch))?;
        if !matches!(
            ask.filter.state.lazy_load_options,
            LazyLoadOptions::Enabled { include_redundant_members: false }
        ) {
            last.given.clear();
        }
        Some(last)
    }

    pub(super) fn keep(&self, ask: &Ask, answer: LastAnswer) {
        self.0.insert(device(ask), answer);
    }
}

fn device(ask: &Ask) -> Device {
    (ask.session.user_id.clone(), ask.session.device_id.clone())
}

#[derive(Clone)]
struct ByCount;

impl Weighter<Device, LastAnswer> for ByCount {
    fn weight(&self, _: &Device, LastAnswer { given, .. }: &LastAnswer) -> u64 {
        /// An empty set takes about as much memory as this many members.
        const EMPTY: u64 = 64;
        EMPTY + given.values().map(|room| EMPTY + room.0.len() as u64).sum::<u64>()
    }
}
