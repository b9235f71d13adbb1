//! A room's committed events and state nodes, behind caches that all rooms and threads share.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use ruma::{EventId, OwnedRoomId};
use wade_graph::{Body, Event, EventHash, EventIndex, Graph, Node, NodeId, RoomVersion};
use wade_store::{Store, rooms::RoomNumber};

use crate::{Error, Result};

const EVENT_BYTES: u64 = 16 << 20;
/// Enough for one whole state of 300,000 entries.
const NODE_BYTES: u64 = 32 << 20;

/// What they hold never changes, so there is nothing to invalidate.
pub(crate) struct Caches {
    events: Cache<(RoomNumber, EventIndex), Arc<Event>, BySize>,
    nodes: Cache<(RoomNumber, NodeId), Arc<Node>, BySize>,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            events: Cache::with_weighter(8192, EVENT_BYTES, BySize),
            nodes: Cache::with_weighter(65_536, NODE_BYTES, BySize),
        }
    }
}

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Arc<Event>> for BySize {
    fn weight(&self, _: &K, event: &Arc<Event>) -> u64 {
        // The parsed fields repeat most of the JSON.
        (size_of::<Event>() + 2 * event.json().get().len()) as u64
    }
}

impl<K> Weighter<K, Arc<Node>> for BySize {
    fn weight(&self, _: &K, node: &Arc<Node>) -> u64 {
        node.weight() as u64
    }
}

#[derive(Clone)]
pub(crate) struct Archive {
    pub(crate) number: RoomNumber,
    pub(crate) id: OwnedRoomId,
    pub(crate) version: RoomVersion,
    pub(crate) store: Store,
    pub(crate) caches: Arc<Caches>,
}

impl Archive {
    pub(crate) fn find(&self, id: &EventId) -> Result<Option<EventIndex>> {
        let Some(hash) = EventHash::of(id) else { return Ok(None) };
        Ok(self.store.index_of(self.number, hash)?)
    }

    pub(crate) fn body(&self, index: EventIndex) -> Result<Body> {
        let is_intact = self.store.summary(self.number, index)?.intact;
        Ok(if is_intact { Body::Intact } else { Body::Stripped })
    }

    /// Only for what has been committed: after a failed commit the numbers are given out again.
    pub(crate) fn remember_event(&self, event: Arc<Event>) {
        self.caches.events.insert((self.number, event.index), event);
    }

    /// See [`Self::remember_event`].
    pub(crate) fn remember_node(&self, id: NodeId, node: Arc<Node>) {
        self.caches.nodes.insert((self.number, id), node);
    }
}

impl Graph for Archive {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        let load = || self.store.event(self.number, &self.id, index).map(Arc::new);
        Ok(self.caches.events.get_or_insert_with(&(self.number, index), load)?)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        let load = || self.store.state_node(self.number, id).map(Arc::new);
        Ok(self.caches.nodes.get_or_insert_with(&(self.number, id), load)?)
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>> {
        Ok(self.store.citers(self.number, cited, after)?)
    }
}
