//! Room state as a persistent Merkle trie.
//!
//! A [`State`] is the number of its root node, so it is free to copy and to keep. A change
//! writes one path, equal subtrees are never visited by a diff, and nothing has to be loaded
//! before a room can be used.

mod absent_servers;
mod aligned;
mod diff;
mod graph;
mod knowledge;
pub(crate) mod late_auth;
mod node;
mod subtree;
pub(crate) mod summary;
#[cfg(test)]
mod tests;
mod update;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::aligned::Aligned;
use self::node::Shape;
pub use self::{
    diff::Change,
    graph::{Event, EventIndex, Graph, GraphMut, NodeId},
    knowledge::{FullState, Lookup, PartialState, RoomState},
    node::{Digest, Entry, Node, Tally},
    subtree::Subtree,
    update::Edits,
};
use crate::{Membership, Prefix, Slot};

/// A map from slots to events. It does not say whether it is complete: [`RoomState`] does.
///
/// `==` compares roots, so it can prove two states equal but not different. Digests do both.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct State(pub Option<NodeId>);

impl State {
    pub const EMPTY: Self = Self(None);

    pub fn get<G: Graph>(self, graph: &G, slot: Slot) -> Result<Option<Entry>, G::Error> {
        let mut next = self.0;
        while let Some(id) = next {
            next = match &graph.node(id)?.shape {
                Shape::Leaf(entries) => {
                    return Ok(entries.iter().find(|e| e.slot == slot).copied());
                }
                Shape::Branch(branch) => branch.children[slot.nibble(branch.prefix.len())],
            };
        }
        Ok(None)
    }

    pub fn event<G: Graph>(self, graph: &G, slot: Slot) -> Result<Option<Arc<Event>>, G::Error> {
        self.get(graph, slot)?.map(|entry| graph.event(entry.event)).transpose()
    }

    pub fn digest<G: Graph>(self, graph: &G) -> Result<Digest, G::Error> {
        self.0.map_or(Ok(Digest::default()), |id| Ok(graph.node(id)?.digest))
    }

    /// Counts the entries under `within`, in the time of one look-up.
    pub fn tally<G: Graph>(self, graph: &G, within: Prefix) -> Result<Tally, G::Error> {
        let mut next = self.0;
        while let Some(id) = next {
            let node = graph.node(id)?;
            next = match &node.shape {
                Shape::Leaf(entries) => {
                    let inside = entries.iter().filter(|entry| within.contains(&entry.slot));
                    return Ok(inside.map(Tally::from).sum());
                }
                Shape::Branch(branch) if within.covers(&branch.prefix) => return Ok(node.tally),
                Shape::Branch(branch) => branch.children_within(&within).first().copied().flatten(),
            };
        }
        Ok(Tally::default())
    }

    /// One joined member of each server, in time proportional to the servers.
    pub fn a_member_per_server<G: Graph>(self, graph: &G) -> Result<Vec<Entry>, G::Error> {
        let mut members: Vec<Entry> = Vec::new();
        let mut nodes = Vec::from_iter(self.0);
        let is_done = |members: &[Entry], prefix: &Prefix| {
            members.last().is_some_and(|member| member.slot.server().covers(prefix))
        };
        while let Some(id) = nodes.pop() {
            let node = graph.node(id)?;
            match &node.shape {
                Shape::Branch(branch) if is_done(&members, &branch.prefix) => {}
                Shape::Branch(branch) => nodes.extend(branch.children.iter().rev().flatten()),
                Shape::Leaf(entries) => {
                    for entry in entries.iter().filter(|e| e.membership == Some(Membership::Join)) {
                        if !is_done(&members, &entry.slot.into()) {
                            members.push(*entry);
                        }
                    }
                }
            }
        }
        Ok(members)
    }

    /// The entries under `within`, in slot order, loaded as they are needed.
    pub fn entries<G: Graph>(self, graph: &G, within: Prefix) -> Entries<'_, G> {
        Entries { graph, within, nodes: self.0.into_iter().collect(), leaf: Vec::new() }
    }
}

pub struct Entries<'g, G> {
    graph: &'g G,
    within: Prefix,
    /// Both are stacks, with the lowest slot on top.
    nodes: Vec<NodeId>,
    leaf: Vec<Entry>,
}

impl<G: Graph> Iterator for Entries<'_, G> {
    type Item = Result<Entry, G::Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.leaf.is_empty() {
            let node = match self.graph.node(self.nodes.pop()?) {
                Ok(node) => node,
                Err(error) => return Some(Err(error)),
            };
            match &node.shape {
                Shape::Leaf(entries) => {
                    self.leaf.extend(entries.iter().rev().filter(|e| self.within.contains(&e.slot)))
                }
                Shape::Branch(branch) => {
                    self.nodes.extend(branch.children_within(&self.within).iter().rev().flatten())
                }
            }
        }
        self.leaf.pop().map(Ok)
    }
}
