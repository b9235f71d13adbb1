//! A private working copy of a room, for long computations away from its writer.

use std::{num::NonZeroU64, sync::Arc};

use wade_graph::{Event, EventIndex, Graph, GraphMut, LateAuth, Node, NodeId};

use crate::{Error, Result, cache::ReadCache};

/// Its own nodes are numbered from here, far beyond any that the writer gives out.
const FIRST_NODE: NonZeroU64 = NonZeroU64::new(1 << 63).expect("it is not zero");

/// The states that are made in it are never saved, and must not leave it.
pub(crate) struct Scratch<'a> {
    cache: &'a ReadCache,
    nodes: Vec<Arc<Node>>,
}

impl<'a> Scratch<'a> {
    pub(crate) fn over(cache: &'a ReadCache) -> Self {
        Self { cache, nodes: Vec::new() }
    }

    /// How many nodes have been made in it.
    pub(crate) fn size(&self) -> usize {
        self.nodes.len()
    }
}

impl Graph for Scratch<'_> {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        self.cache.event(index)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        match id.0.get().checked_sub(FIRST_NODE.get()) {
            Some(own) => Ok(self.nodes[own as usize].clone()),
            None => self.cache.node(id),
        }
    }

    fn late_auth(&self) -> Result<Arc<LateAuth>> {
        self.cache.late_auth()
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>> {
        self.cache.citers(cited, after)
    }
}

impl GraphMut for Scratch<'_> {
    fn add_node(&mut self, node: Node) -> NodeId {
        self.nodes.push(Arc::new(node));
        NodeId(FIRST_NODE.saturating_add(self.nodes.len() as u64 - 1))
    }
}
