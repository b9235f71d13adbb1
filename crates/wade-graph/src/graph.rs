//! What the algorithms need from whoever keeps a room.

use std::{
    num::NonZeroU64,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};

use crate::{Entry, Node, Pdu, RoomVersion, Slot, resolve::Remembered};

/// An event's number within one room on this server. Never sent to peers.
///
/// An event is numbered only after its auth events are, so the numbers are a topological order
/// of the auth graph that no sender can influence.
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
    /// The numbers of [`Pdu::authorizers`].
    pub auth: Vec<EventIndex>,
    pub(crate) mainline: Remembered,
    part: OnceLock<Option<Box<Part>>>,
}

/// What a merge asks of a state event. In a wide graph hundreds of merges ask it of each.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub(crate) entry: Entry,
    /// `None` if the rules cannot even say.
    pub(crate) auth_slots: Option<Vec<Slot>>,
}

impl Event {
    pub fn new(index: EventIndex, pdu: Pdu, auth: Vec<EventIndex>) -> Self {
        Self { index, pdu, auth, mainline: Remembered::default(), part: OnceLock::new() }
    }

    pub(crate) fn part(&self, version: RoomVersion) -> Option<&Part> {
        let part =
            || Some(Part { entry: self.entry()?, auth_slots: self.auth_slots(version).ok() });
        self.part.get_or_init(|| part().map(Box::new)).as_deref()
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
}

/// A graph in which new states can be made.
pub trait GraphMut: Graph {
    fn add_node(&mut self, node: Node) -> NodeId;
}
