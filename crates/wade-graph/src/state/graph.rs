//! What the algorithms need from whoever keeps a room.

use std::{
    num::NonZeroU64,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};

use super::summary::Summary;
use crate::{Entry, LateAuth, Node, Pdu, RoomVersion};

/// An event's number within one room on this server. Never sent to peers.
///
/// An event is numbered only after its auth events are, so the numbers are a topological order
/// of the auth graph that no sender can influence. [`LateAuth`] has the one exception.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventIndex(pub u32);

/// The number of a node of a room's state trie. A node never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub NonZeroU64);

/// An event that the room holds together with its whole auth chain.
#[derive(Clone, Debug)]
pub struct Event {
    pub index: EventIndex,
    pub pdu: Pdu,
    /// The numbers of [`Pdu::authorizers`], or of what stands in for one whose key nobody serves.
    pub auth: Vec<EventIndex>,
    /// Whether it is power levels that a redaction has stripped of something that the rules read.
    pub is_stripped: bool,
    /// A power-level event's mainline, once it is known. Nearly every merge needs that of the
    /// current one, and those of successive events share their memory.
    pub(crate) mainline: OnceLock<imbl::OrdSet<EventIndex>>,
    summary: OnceLock<Arc<Summary>>,
}

impl Event {
    pub fn new(index: EventIndex, pdu: Pdu, auth: Vec<EventIndex>) -> Self {
        let (mainline, summary) = Default::default();
        Self { index, pdu, auth, is_stripped: false, mainline, summary }
    }

    /// This event in the memory of `copy`, unless the two differ.
    pub fn sharing(self: &Arc<Self>, copy: &Pdu) -> Option<Arc<Self>> {
        if self.pdu.shares_memory_with(copy) {
            return Some(self.clone());
        }
        self.pdu
            .is_same_copy_as(copy)
            .then(|| Arc::new(Self { pdu: copy.clone(), ..Self::clone(self) }))
    }

    /// It is kept, since in a wide graph hundreds of resolutions ask for that of one event.
    pub(crate) fn summary(&self, version: RoomVersion) -> Arc<Summary> {
        self.summary.get_or_init(|| Summary::of(self, version).into()).clone()
    }

    /// Roughly the memory that the event takes, for caches.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.pdu.weight()
    }

    /// The event as a part of some state, if it is a state event.
    pub fn entry(&self) -> Option<Entry> {
        let (hash, membership) = (self.hash(), self.membership());
        Some(Entry { slot: self.slot()?, event: self.index, hash, membership })
    }
}

impl std::ops::Deref for Event {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.pdu
    }
}

/// One room's events and state nodes. Asking for a number that was never given out is an error.
pub trait Graph {
    type Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>, Self::Error>;

    fn node(&self, id: NodeId) -> Result<Arc<Node>, Self::Error>;

    /// Some of the state events that cite `cited` as an auth event: the first few above `after`,
    /// in ascending order. An empty answer means that there are no more.
    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>, Self::Error>;

    fn late_auth(&self) -> Result<Arc<LateAuth>, Self::Error> {
        Ok(Arc::default())
    }
}

/// A graph in which new states can be made.
pub trait GraphMut: Graph {
    fn add_node(&mut self, node: Node) -> NodeId;
}
