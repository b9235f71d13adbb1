//! A private working copy of a room, for long computations away from its writer.

use std::{cell::RefCell, collections::HashMap, num::NonZeroU64, sync::Arc};

use wade_graph::{Event, EventIndex, Graph, GraphMut, Node, NodeId};

use crate::{Error, Result, cache::ReadCache};

/// Its own nodes are numbered from here, far beyond any that the writer gives out.
const FIRST_NODE: NonZeroU64 = NonZeroU64::new(1 << 63).expect("it is not zero");

/// It keeps every event that it loads, since a large resolution visits each several times and
/// would push them all out of the shared cache. States made in it must not leave it.
pub(crate) struct Scratch<'a> {
    cache: &'a ReadCache,
    events: RefCell<HashMap<EventIndex, Arc<Event>>>,
    nodes: Vec<Arc<Node>>,
}

impl<'a> Scratch<'a> {
    pub(crate) fn over(cache: &'a ReadCache) -> Self {
        Self { cache, events: RefCell::default(), nodes: Vec::new() }
    }
}

impl Graph for Scratch<'_> {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        if let Some(event) = self.events.borrow().get(&index) {
            return Ok(event.clone());
        }
        let event = self.cache.event(index)?;
        self.events.borrow_mut().insert(index, event.clone());
        Ok(event)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        match id.0.get().checked_sub(FIRST_NODE.get()) {
            Some(own) => Ok(self.nodes[own as usize].clone()),
            None => self.cache.node(id),
        }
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
