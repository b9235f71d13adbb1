//! Unknown is not absent (ruling 4): states that say how much they know.

use std::sync::Arc;

use ruma::{ServerName, UserId, events::StateEventType};
use serde::{Deserialize, Serialize};

use super::{Entries, node::Shape};
use crate::{Entry, Event, Graph, Membership, Prefix, Slot, State, Tally};

/// A state with every member in it. Only a room can say that of one of its states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FullState(State);

/// A state from which the resident omitted members. It cannot list or count them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialState(State);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoomState {
    Full(FullState),
    Partial(PartialState),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Found(Entry),
    Absent,
    /// The resident omitted members, so absence proves nothing.
    Unknown,
}

impl Lookup {
    pub fn found(self) -> Option<Entry> {
        match self {
            Self::Found(entry) => Some(entry),
            Self::Absent | Self::Unknown => None,
        }
    }
}

impl PartialState {
    pub fn new(state: State) -> Self {
        Self(state)
    }
}

impl FullState {
    /// `clippy.toml` forbids this everywhere but in a room and in the records that it has stored.
    pub fn declare(state: State) -> Self {
        Self(state)
    }

    pub fn state(self) -> State {
        self.0
    }

    pub fn entries<G: Graph>(self, graph: &G, within: Prefix) -> Entries<'_, G> {
        self.0.entries(graph, within)
    }

    /// Up to `limit` joined or invited members, found without passing all those who have left.
    pub fn some_present<G: Graph>(self, graph: &G, limit: usize) -> Result<Vec<Entry>, G::Error> {
        let is_present = |tally: Tally| tally.joined + tally.invited > 0;
        let (mut members, mut nodes) = (Vec::new(), Vec::from_iter(self.0.0));
        while let Some(id) = nodes.pop().filter(|_| members.len() < limit) {
            let node = graph.node(id)?;
            match &node.shape {
                _ if !is_present(node.tally) => {}
                Shape::Branch(branch) => nodes.extend(branch.children.iter().rev().flatten()),
                Shape::Leaf(entries) => {
                    members.extend(entries.iter().filter(|&entry| is_present(entry.into())));
                }
            }
        }
        members.truncate(limit);
        Ok(members)
    }

    pub fn member_counts<G: Graph>(self, graph: &G) -> Result<Tally, G::Error> {
        self.0.tally(graph, Prefix::MEMBERS)
    }
}

impl RoomState {
    pub fn full(self) -> Option<FullState> {
        match self {
            Self::Full(state) => Some(state),
            Self::Partial(_) => None,
        }
    }

    pub fn is_partial(self) -> bool {
        self.full().is_none()
    }

    /// The entries that are known, for callers that flag what they make of them.
    pub fn known(self) -> State {
        match self {
            Self::Full(FullState(state)) | Self::Partial(PartialState(state)) => state,
        }
    }

    pub fn lookup<G: Graph>(self, graph: &G, slot: Slot) -> Result<Lookup, G::Error> {
        Ok(match self.known().get(graph, slot)? {
            Some(entry) => Lookup::Found(entry),
            None if self.is_partial() && slot.is_member() => Lookup::Unknown,
            None => Lookup::Absent,
        })
    }

    /// The event of `kind` with the empty state key, which even a partial state knows.
    pub fn event<G: Graph>(
        self,
        graph: &G,
        kind: StateEventType,
    ) -> Result<Option<Arc<Event>>, G::Error> {
        self.known().event(graph, Slot::of(kind))
    }

    pub fn known_membership<G: Graph>(
        self,
        graph: &G,
        user: &UserId,
    ) -> Result<Option<Membership>, G::Error> {
        Ok(self.known().get(graph, Slot::member(user))?.and_then(|entry| entry.membership))
    }

    /// The members on `server` that are known.
    pub fn known_on<G: Graph>(self, graph: &G, server: &ServerName) -> Result<Tally, G::Error> {
        self.known().tally(graph, Prefix::server(server))
    }
}
