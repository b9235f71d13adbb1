//! Taking in a peer's event: storing it, authorizing it, and adding it to the graph.

pub(crate) mod absent_parents;
mod add_to_graph;
mod full_pool;
mod intake;
mod spooled;
