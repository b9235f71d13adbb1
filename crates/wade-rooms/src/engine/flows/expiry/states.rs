//! The writer's part in removing the state nodes that only expired events used.

use wade_graph::NodeId;

use crate::engine::Engine;

impl Engine {
    /// Drops the caches from which a new state could get a node that no record names.
    pub(crate) fn forget_states(&mut self) {
        self.base.agenda.merges.forget();
        self.base.buffer.forget_nodes();
    }

    pub(crate) fn remove_nodes(&mut self, nodes: &[NodeId]) {
        let room = self.base.cache().number;
        nodes.iter().for_each(|&id| self.base.buffer.batch.remove_state_node(room, id));
    }
}
