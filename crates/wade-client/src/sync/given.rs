//! Which senders' member events a lazy-loading device has already, so that it is not given one
//! with every message. Forgetting costs only bytes, so none of this is saved.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId, api::client::filter::LazyLoadOptions};
use wade_graph::EventIndex;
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
pub(crate) struct GivenMembers(Arc<Cache<Device, (StreamPosition, Given), ByCount>>);

impl Default for GivenMembers {
    fn default() -> Self {
        Self(Arc::new(Cache::with_weighter(1024, IN_ALL, ByCount)))
    }
}

impl GivenMembers {
    /// Only a device that comes back with the last answer's token is known to have received it.
    pub(super) fn recall(&self, ask: &Ask) -> Given {
        let kept = self.0.get(&device(ask));
        let is_wanted = matches!(
            ask.filter.state.lazy_load_options,
            LazyLoadOptions::Enabled { include_redundant_members: false }
        );
        let kept = kept.filter(|&(token, _)| is_wanted && ask.since == Some(token));
        kept.map(|(_, given)| given).unwrap_or_default()
    }

    pub(super) fn keep(&self, ask: &Ask, next_batch: StreamPosition, given: Given) {
        self.0.insert(device(ask), (next_batch, given));
    }
}

fn device(ask: &Ask) -> Device {
    (ask.session.user_id.clone(), ask.session.device_id.clone())
}

#[derive(Clone)]
struct ByCount;

impl Weighter<Device, (StreamPosition, Given)> for ByCount {
    fn weight(&self, _: &Device, (_, given): &(StreamPosition, Given)) -> u64 {
        /// An empty set takes about as much memory as this many members.
        const EMPTY: u64 = 64;
        EMPTY + given.values().map(|room| EMPTY + room.0.len() as u64).sum::<u64>()
    }
}
